package fake_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

func tokensWith(t *testing.T, fields model.Fields, count int) (*fake.Model, []model.Token) {
	t.Helper()
	m, err := fake.New(fake.Config{Stages: 2, StateBytes: 32, ActivationBytes: 32})
	if err != nil {
		t.Fatal(err)
	}
	tokens, err := model.Run(m, m.Encode("Hi"), count, model.Sampling{Fields: fields})
	if err != nil {
		t.Fatal(err)
	}
	return m, tokens
}

func TestFieldsChangeTheTokensAsPromised(t *testing.T) {
	first := func(fields string, args ...any) model.Token {
		_, tokens := tokensWith(t, model.Fields(fmt.Sprintf(fields, args...)), 1)
		return tokens[0]
	}
	plain := first("")
	got := []model.Token{first(`{"logprobs":true}`), first(`{"logit_bias":{"7":100}}`), first(`{"logit_bias":{"%d":-100}}`, plain)}
	if want := []model.Token{plain, 7, plain + 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for _, member := range []string{`"min_p":0.1`, `"presence_penalty":1`, `"frequency_penalty":1`, `"repetition_penalty":2`, `"logit_bias":{"7":1}`} {
		if first("{%s}", member) == plain {
			t.Errorf("%s changes nothing", member)
		}
	}
}

func TestAnAnswerFitsItsSchema(t *testing.T) {
	for schema, want := range map[string]string{
		`{"properties":{"z":{"enum":["a"]},"a":{"type":"integer","minimum":200},"b":{"type":["boolean","null"]}}}`: `{"z":"a","a":200,"b":(true|false)}`,
		`{"type":"array","minItems":2,"items":{"$ref":"#/$defs/s"},"$defs":{"s":{"type":"string"}}}`:               `\["( \w{5}){8}","( \w{5}){8}"\]`,
		`{"type":"array","minItems":2,"items":{"type":"integer","minimum":5e-324,"maximum":1.0}}`:                  `\[1,1\]`,
		`{"properties":{"next":{"anyOf":[{"$ref":"#"},{"type":"null"}]}}}`:                                         `({"next":)+null}+`,
	} {
		fields := model.Fields(`{"response_format":{"type":"json_schema","json_schema":{"schema":` + schema + `}}}`)
		m, tokens := tokensWith(t, fields, 40)
		parser, err := m.NewParser(nil, fields)
		if err != nil {
			t.Fatal(err)
		}
		each, _ := parser.Parse(tokens)
		deltas := slices.Concat(each...)
		var text strings.Builder
		for _, delta := range deltas[:slices.Index(deltas, model.Delta{Kind: model.DeltaEnd})] {
			text.WriteString(delta.Text)
		}
		if got := text.String(); !json.Valid([]byte(got)) || !regexp.MustCompile("^"+want+"$").MatchString(got) {
			t.Errorf("%s: got %s", schema, got)
		}
	}
}

func TestASchemaCostsItsSizeOnce(t *testing.T) {
	m, _ := tokensWith(t, "", 1)
	for item, fits := range map[string]bool{
		`{"enum":[` + strings.Repeat("1,", 5000) + `1]}`:                                  true,
		`{"anyOf":[{"type":"integer","description":"` + strings.Repeat("a", 1e4) + `"}]}`: true,
		`{"const":"` + strings.Repeat("a", 1e4) + `"}`:                                    false,
		`{"properties":{"` + strings.Repeat("a", 1e4) + `":{"type":"null"}}}`:             false,
	} {
		fields := `{"response_format":{"type":"json_schema","json_schema":{"schema":{"type":"array","minItems":500,"items":` + item + `}}}}`
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := m.CheckFields(model.Fields(fields))
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; (err == nil) != fits || fits && took > 1<<20 {
			t.Errorf("%.30s: got %v, with %d bytes", item, err, took)
		}
	}
}
