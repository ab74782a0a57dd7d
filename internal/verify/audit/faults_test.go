package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadFaults(t *testing.T) {
	const at = `"at": "2027-01-05T10:00:00Z"`
	for text, complaint := range map[string]string{
		"\ufeff[{\"pid\": 7, " + at + "}]\r\n":                      "",
		`[{"process": 7, ` + at + `}]`:                              `"process"`,
		`[{"pid": 7}]`:                                              `no "at"`,
		`[{"pid": 7, "until": "2027-01-05T09:00:00Z", ` + at + `}]`: "before",
		`[{"pid": 7, ` + at + `}] [{"pid": 8, ` + at + `}]`:         "after its array",
		"": "not a JSON array",
	} {
		path := filepath.Join(t.TempDir(), "faults.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		faults, err := LoadFaults(path)
		if complaint == "" && (len(faults) != 1 || faults[0].PID != 7) || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%q: got %v and %v, want the complaint %q", text, faults, err, complaint)
		}
	}
}
