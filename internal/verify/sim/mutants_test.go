package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/audit"
)

var runMutants = flag.Bool("mutants", false, "build and simulate each mutant")

// mutantSeeds is how many seeds the checker gets to catch a mutant.
const mutantSeeds = "100000"

// patch replaces the one place where a file under internal/ has some text.
type patch struct{ file, old, new string }

// A mutant is the protocol without one safeguard. It exists only as an overlay for the compiler.
var mutants = []struct {
	name    string
	breaks  audit.Promise
	patches []patch
}{
	{"seal", audit.NoOldEpoch, []patch{
		{"holder/reading.go", "b.sealing = nil\n\tb.in.Seal(&h.coder)", "b.sealing = nil"},
	}},
	{"lease proof", audit.NoOldEpoch, []patch{
		{"link/session.go", "if now < s.provenUntil {", "if true {"},
	}},
	{"permit", audit.StepOnce, []patch{
		{"holder/schedule.go", "now >= b.owner.permitUntil", "false"},
	}},
	{"cursor", audit.SameTokens, []patch{
		{"flow/flow.go", "m.From != in.Cursor || ", ""},
		{"flow/flow.go", "had <= 0 || had >= m.Count", "true"},
	}},
	{"epoch check", audit.NoOldEpoch, []patch{
		{"link/connect.go", "hello.to.Instance == t.instance && slices.Contains(t.names, hello.to.Identity)", "len(t.names) > 0"},
	}},
	{"binding term", audit.StepOnce, []patch{
		{"holder/owners.go", "if term > o.term {", "if false {"},
	}},
	{"checksum", audit.SameTokens, []patch{
		{"holder/binding.go", "b.logSums.at[mark.Length] != mark.Sum", "false"},
	}},
	{"hand-back", audit.StepOnce, []patch{
		{"owner/repair.go", "= old.final, ", "= 0, "},
	}},
	{"seal number", audit.StepOnce, []patch{
		{"owner/repair.go", " && m.Number == b.seal.Number", ""},
	}},
}

var caught = regexp.MustCompile(`caught at seed .*`)

// TestMutants always checks that each patch still applies. With -mutants, it also demands that the
// checker itself, and not just a crash or a wrong token, catches each mutant.
func TestMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			overlay := writeOverlay(t, m.patches)
			if !*runMutants {
				return
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "^TestSeeds$", ".",
				"-args", "-until", string(m.breaks), "-seeds", mutantSeeds).CombinedOutput()
			line := caught.Find(out)
			if line == nil {
				t.Fatalf("the checker never found %q broken:\n%s", m.breaks, out[max(len(out)-2000, 0):])
			}
			t.Logf("%s", line)
		})
	}
}

// writeOverlay returns the path of a file for go build's -overlay flag.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, p := range patches {
		original, err := filepath.Abs(filepath.Join("..", "..", "protocol", p.file))
		must(err)
		patched := filepath.Join(dir, strings.ReplaceAll(p.file, "/", "-"))
		source, err := os.ReadFile(patched)
		if err != nil {
			source, err = os.ReadFile(original)
		}
		must(err)
		if n := strings.Count(string(source), p.old); n != 1 {
			t.Fatalf("the patch no longer applies: %s has %q %d times, want once", p.file, p.old, n)
		}
		must(os.WriteFile(patched, []byte(strings.Replace(string(source), p.old, p.new, 1)), 0o600))
		replace[original] = patched
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	overlay := filepath.Join(dir, "overlay.json")
	must(os.WriteFile(overlay, text, 0o600))
	return overlay
}
