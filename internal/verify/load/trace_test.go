package load

import (
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
)

const header = "TIMESTAMP,ContextTokens,GeneratedTokens\n"

func TestAzureTrace(t *testing.T) {
	file, err := os.Open("testdata/azure-conv-sample.csv")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	trace, err := ReadTrace(file, io.Discard)
	if want := (Arrival{At: 4314579 * time.Microsecond, Prompt: 396, Output: 109}); err != nil || len(trace) != 40 || !reflect.DeepEqual(trace[1], want) {
		t.Errorf("got %v and error %v, want 40 requests, the second %v", trace, err, want)
	}
}

// table is a trace of two rows with these times.
func table(first, second string) string { return header + first + ",10,20\n" + second + ",30,40\n" }

func TestTraceForms(t *testing.T) {
	want := []Arrival{{Prompt: 10, Output: 20}, {At: 1500 * time.Millisecond, Prompt: 30, Output: 40}}
	clean := table("2023-11-16 18:00:00", "2023-11-16 18:00:01.5")
	for name, text := range map[string]string{
		"byte-order mark, blank rows": "\ufeff" + header + "2023-11-16 18:00:00,10,20\r\n,,\r\n\r\n2023-11-16 18:00:01.5,30,40",
		"zones, out of order":         header + "2023-11-16T19:00:01.5+01:00,30,40\n2023-11-16 18:00:00Z,10,20\n",
		"semicolons, whole floats":    "TIMESTAMP;ContextTokens;GeneratedTokens\n2023-11-16 18:00:00;10.0;2,0E+01\n2023-11-16 18:00:01,5;30;40",
		"tabs":                        "id\tTIMESTAMP\tContextTokens\tGeneratedTokens\n\t2023-11-16 18:00:00\t10\t20\n\t2023-11-16 18:00:01.5\t30\t40",
		"other columns":               "id, generatedtokens, timestamp, contexttokens\na, 20, 2023-11-16 18:00:00, 10\n\"b\nc\", 40, 2023-11-16 18:00:01.5, 30\n",
		"carriage returns":            strings.ReplaceAll(clean, "\n", "\r"),
		"titles":                      "sep=,\nRequests; of 5\" models\n\n" + clean,
		"names as words":              strings.Replace(clean, "ContextTokens", "Context Tokens", 1),
		"exponents":                   strings.Replace(clean, ",30,", ",3.00E+01,", 1),
		"month first":                 table("11/16/2023 11:59:59 PM", "11/17/2023 12:00:00.5 AM"),
		"day first":                   table("30/11/2023 23:59:59", "01/12/2023 00:00:00.5"),
		"either first, on one day":    table("1/2/24 9:00:00", "1/2/24 9:00:01.5"),
		"dots":                        table("01.02.2024 23:59:59", "02.02.2024 00:00:00.5"),
		"a month's name":              table("16 Nov 2023 18:00:00", "16-Nov-23 18:00:01.5"),
		"minutes and seconds alone":   table("59:59.0", "00:00.5"),
	} {
		if got, err := ReadTrace(strings.NewReader(text), io.Discard); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v and error %v", name, got, err)
		}
	}
}

func TestWhatATraceLacksIsMadeUpForAndSaid(t *testing.T) {
	var notes strings.Builder
	got, err := ReadTrace(strings.NewReader(header+"11/16/2023 18:15,1,0\n11/16/2023 18:15,2,\n11/16/2023 18:17,3,4"), &notes)
	want := []Arrival{{Prompt: 1, Output: 1}, {At: 30 * time.Second, Prompt: 2, Output: 1}, {At: 2 * time.Minute, Prompt: 3, Output: 4}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and error %v, want %v", got, err, want)
	}
	if !strings.Contains(notes.String(), "no seconds") || !strings.Contains(notes.String(), "2 of the trace's requests had no output") {
		t.Errorf("the notes are %q", notes.String())
	}
}

const mooncakeLine = `{"timestamp": 1000, "input_length": 600, "output_length": 5, "hash_ids": [0, 1]}` + "\n"

func TestMooncakeTrace(t *testing.T) {
	text := "\ufeff\r\n" + `{"timestamp": 2500.5, "input_length": 1030.0, "output_length": 7, "hash_ids": [0, 2], "other": 1}` + "\r\r" + mooncakeLine
	want := []Arrival{
		{Prompt: 600, Output: 5, Blocks: []uint64{0, 1}},
		{At: 1500500 * time.Microsecond, Prompt: 1030, Output: 7, Blocks: []uint64{0, 2}},
	}
	if got, err := ReadTrace(strings.NewReader(text), io.Discard); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and error %v, want %v", got, err, want)
	}
}

const (
	burstGPTHeader = "Timestamp,Model,Request tokens,Response tokens,Total tokens,Log Type\n"
	bailianLine    = `{"chat_id": 0, "timestamp": 61.1, "input_length": 40, "output_length": 5, "hash_ids": [0, 1, 2]}` + "\n"
)

func TestBurstGPTTrace(t *testing.T) {
	var notes strings.Builder
	got, err := ReadTrace(strings.NewReader(burstGPTHeader+"5,a,0,0,0,API log\n7,a,300,10,310,API log\n9.5,b,40,5,45,API log\n"), &notes)
	want := []Arrival{{Prompt: 300, Output: 10}, {At: 2500 * time.Millisecond, Prompt: 40, Output: 5}}
	if err != nil || !reflect.DeepEqual(got, want) || !strings.Contains(notes.String(), "1 of the trace's requests had no prompt") {
		t.Errorf("got %v, error %v and notes %q, want %v", got, err, notes.String(), want)
	}
}

func TestBailianTrace(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader(bailianLine+strings.NewReplacer("61.1", "63.6", "1, 2]", "7, 8]").Replace(bailianLine)), io.Discard)
	if err != nil || len(trace) != 2 || trace[1].At != 2500*time.Millisecond {
		t.Fatalf("got %v and error %v, want two requests 2.5 s apart", trace, err)
	}
	p := prompts{vocabulary: 1 << 30}
	a, b := p.first(0, trace[0]), p.first(0, trace[1])
	if len(a) != 40 || !reflect.DeepEqual(a[:16], b[:16]) || a[16] == b[16] {
		t.Errorf("the prompts are %v and %v, want 40 tokens, of which they share 16", a, b)
	}
}

func TestBadTraceNamesTheCause(t *testing.T) {
	const row = "2023-11-16 18:00:00,10,20\n"
	spoiled := func(old, replacement string) string {
		return mooncakeLine + strings.Replace(mooncakeLine, old, replacement, 1)
	}
	for _, c := range []struct{ text, want string }{
		{"", "no requests"},
		{header, "no requests"},
		{"May\nTIMESTAMP,ContextTokens\n" + row, `no column GeneratedTokens in "TIMESTAMP,ContextTokens"`},
		{"May\r\n" + header + row + "Total,10,20", `line 4: TIMESTAMP is "Total"`},
		{table("18:15", "18:16"), `line 2: TIMESTAMP is "18:15"`},
		{table("01/02/2024 23:59:59", "02/02/2024 00:00:01"), "day first or the month first"},
		{table("2023-11-16 18:00:00", "0001-01-01 00:00:00"), "line 3: TIMESTAMP is \"0001-01-01 00:00:00\": this is over 90 days"},
		{header + "2023-11-16 18:00:00,1,020,20", "line 2: 4 fields"},
		{header + "2023-11-16 18:00:00,10", "line 2: 2 fields"},
		{header + "\n2023-11-16 18:00:00,1.020,20", `line 3: ContextTokens is "1.020"`},
		{header + "2023-11-16 18:00:00,\"1,000\",20", `line 2: ContextTokens is "1,000"`},
		{header + "2023-11-16 18:00:00,NaN,20", `line 2: ContextTokens is "NaN"`},
		{header + "2023-11-16 18:00:00,10,-1", `line 2: GeneratedTokens is "-1"`},
		{header + row + strings.Repeat("x", maxRowBytes+1), "line 3: a row is longer"},
		{header + `"` + strings.Repeat(row, maxRowBytes/10), "not closed"},
		{header + row + `"` + row, "line 3: extraneous or missing"},
		{"[" + mooncakeLine + "]", "one JSON object on each line"},
		{mooncakeLine + "{", "line 2: each line must be one whole JSON object"},
		{table("45246.5", "45246.6"), `line 2: TIMESTAMP is "45246.5"`},
		{burstGPTHeader + "NaN,a,1,1,2,API log", `line 2: Timestamp is "NaN"`},
		{burstGPTHeader + "0,a,1,1,2,API log\n1e9,a,1,1,2,API log", "over 90 days"},
		{"Timestamp,Request tokens\n", "no column Response tokens"},
		{mooncakeLine + bailianLine, "line 2: chat_id"},
		{spoiled("hash_ids", "hashes"), "lacks one of"},
		{spoiled("600", `"600"`), "line 2: input_length cannot be a JSON string"},
		{spoiled("600", "6000"), "line 2: 2 hash_ids for 6000 tokens, want 12"},
		{spoiled("600", "32"), "line 2: 2 hash_ids for 32 tokens, want 1"},
		{spoiled("5,", "5.5,"), "line 2: output_length is 5.5"},
		{spoiled("1000", "1e30"), "over 90 days"},
	} {
		if _, err := ReadTrace(strings.NewReader(c.text), io.Discard); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.200q: got %v, want %q", c.text, err, c.want)
		}
	}
}
