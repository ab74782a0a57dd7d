package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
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

		`[{"pid": 7, "at": "2027-01-05 10:00:00Z"}]`:                "",
		`[{"pid": 7, "at": "2027-01-05 11:00:00.000000000+01:00"}]`: "",
		`[{"pid": 7, "at": "2027-01-05T09:00:00,0-0100"}]`:          "",
		`[{"pid": 7, "at": "2027-01-05 10:00:00 +0000"}]`:           "",
		`[{"pid": 7, "at": "2027-01-05t10:00:00z"}]`:                "",
		`[{"pid": 7, "name": null, "until": null, ` + at + `}]`:     "",
		`[{"pid": 7, "at": "2027-01-05T10:00:00"}]`:                 "a time with its zone",
		`[{"pid": 7, "until": "", ` + at + `}]`:                     "a time with its zone",
		`[{"pid": 7, "at": 1799143200}]`:                            "a time with its zone",
		`[{"pid": null, ` + at + `}]`:                               "no process",
		`[{"pid": 0, ` + at + `}]`:                                  "no process",
		`[{"name": "", ` + at + `}]`:                                "no process",
	} {
		path := filepath.Join(t.TempDir(), "faults.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		faults, err := LoadFaults(path)
		if complaint == "" && (len(faults) != 1 || faults[0].PID != 7 || !faults[0].At.Equal(time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC))) || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%q: got %v and %v, want the complaint %q", text, faults, err, complaint)
		}
	}
}

func TestAFaultWithNoProcessHitEverything(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.json")
	if err := os.WriteFile(path, []byte(`[{"at": "2027-01-05T10:00:00Z", "until": "2027-01-05T10:00:01Z", "cut": true, "covered": true}]`), 0o600); err != nil {
		t.Fatal(err)
	}
	faults, err := LoadFaults(path)
	if err != nil || len(faults) != 1 {
		t.Fatalf("got %v and %v", faults, err)
	}
	if f := faults[0]; !f.everywhere() || f.Until.Sub(f.At) != time.Second || !f.Cut || !f.Covered {
		t.Errorf("got %+v", f)
	}
}
