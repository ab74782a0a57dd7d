package cli

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAMistypedVariableIsNamed(t *testing.T) {
	parser, err := newParser(&commands{}, &Builtin{})
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := kong.Trace(parser, []string{"stage", "--host=a"})
	if err != nil {
		t.Fatal(err)
	}
	for environment, want := range map[string]string{
		"BATON_ZOEN=a":        "BATON_ZONE",
		"baton_zone=a":        "BATON_ZONE",
		"BATON_TSL=true":      "BATON_TLS",
		"BATON_KEEPTURNS=1m":  "BATON_KEEP_TURNS",
		"BATON_STEP-DELAY=1s": "BATON_STEP_DELAY",
		"BATON_MEMROY=1GiB":   "BATON_MEMORY",

		"BATON_ZONES=a,b BATON_ZONE=a":                     "",
		"BATON_HOSTS=a,b":                                  "",
		"BATON_API_KEYS=f BATON_DIR=d BATON_ENGINE_FD=3":   "",
		"BATON_WEIGHTS=w BATON_ZOEN= ZOEN=a BATON=./baton": "",
		"BATON_PORT=tcp://10.0.0.1:8080 BATON_SERVICE_HOST=10.0.0.1 BATON_SERVICE_PORT_HTTP=8080": "",
		"BATON_TRANS_PORT=tcp://10.0.0.1:80 BATON_DIRECTORY_PORT_2379_TCP_ADDR=10.0.0.1":          "",
	} {
		err := checkVariables(parsed, strings.Fields(environment))
		if (err == nil) != (want == "") || err != nil && !strings.HasSuffix(err.Error(), want+"?") {
			t.Errorf("%s: got %v, want %q named", environment, err, want)
		}
	}
}

func TestAMistypedVariableStopsTheCommand(t *testing.T) {
	t.Setenv("BATON_DIRECOTYR", "127.0.0.1:2379")
	if code, _, stderr := runLine(t, "stage --stage 0"); code != exitUsage || !strings.Contains(stderr, "BATON_DIRECOTYR: did you mean BATON_DIRECTORY?") {
		t.Errorf("exit code %d, %q", code, stderr)
	}
}
