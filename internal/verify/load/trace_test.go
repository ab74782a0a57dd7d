package load

import (
	"os"
	"slices"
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
	trace, err := ReadTrace(file)
	if want := (Arrival{4314579 * time.Microsecond, 396, 109}); err != nil || len(trace) != 40 || trace[1] != want {
		t.Errorf("got %v and error %v, want 40 requests, the second %v", trace, err, want)
	}
}

func TestTraceForms(t *testing.T) {
	want := []Arrival{{0, 10, 20}, {1500 * time.Millisecond, 30, 40}}
	for name, text := range map[string]string{
		"byte-order mark, blank rows": "\ufeff" + header + "2023-11-16 18:00:00,10,20\r\n,,\r\n\r\n2023-11-16 18:00:01.5,30,40",
		"zones, out of order":         header + "2023-11-16T19:00:01.5+01:00,30,40\n2023-11-16 18:00:00Z,10,20\n",
		"semicolons, whole floats":    "TIMESTAMP;ContextTokens;GeneratedTokens\n2023-11-16 18:00:00;10.0;20\n2023-11-16 18:00:01,5;30;40",
		"tabs":                        "id\tTIMESTAMP\tContextTokens\tGeneratedTokens\n\t2023-11-16 18:00:00\t10\t20\n\t2023-11-16 18:00:01.5\t30\t40",
		"other columns":               "id, generatedtokens, timestamp, contexttokens\na, 20, 2023-11-16 18:00:00, 10\nb, 40, 2023-11-16 18:00:01.5, 30\n",
	} {
		if got, err := ReadTrace(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %v and error %v", name, got, err)
		}
	}
}

func TestBadTraceNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		header:                                     "no requests",
		"Requests of May\n" + header:               "line 1: no column TIMESTAMP",
		header + "11/16/2023 18:00,10,20":          `line 2: TIMESTAMP is "11/16/2023 18:00"`,
		header + "2023-11-16 18:00:00,1,020,20":    "line 2: 4 fields",
		header + "2023-11-16 18:00:00,10":          "line 2: 2 fields",
		header + "\n2023-11-16 18:00:00,1.020,20":  `line 3: ContextTokens is "1.020"`,
		header + "2023-11-16 18:00:00,10,0\n1,2,3": `line 2: GeneratedTokens is "0"`,
	} {
		if _, err := ReadTrace(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
