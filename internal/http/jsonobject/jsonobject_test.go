package jsonobject

import (
	"bytes"
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzMembersAgreesWithTheStandardLibrary(f *testing.F) {
	for _, body := range []string{
		``, `null`, `[]`, `7`, `{}`, `{} {}`, `{"a"`, `{"a":01}`, `{"a":[1,]}`, "{\"a\":\"\xff\"}", "{\"a\":\"\n\"}",
		`{"a":null}`, " {\r\n\"a\" : [ 1 ,\t2 ] } ", `{"a":{"b":1},"a":{"c":2}}`, `{"a":1,"a":null}`, `{"\u0061":"\ud83d","A":1e999}`,
		"\ufeff{\"a\":1}", `{"a":` + strings.Repeat("[", 20_000),
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want map[string]json.RawMessage
		valid := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), &want) == nil && want != nil && utf8.Valid(body)
		got, err := Members(body)
		if valid != (err == nil) || valid && !maps.EqualFunc(got, want, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }) {
			t.Errorf("got %q, %v; want %q, valid %v", got, err, want, valid)
		}
	})
}
