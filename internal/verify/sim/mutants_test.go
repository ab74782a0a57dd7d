package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/audit"
)

var runMutants = flag.Bool("mutants", false, "build and simulate each mutant")

// mutantSeeds is how many seeds the checker gets to catch a mutant.
const mutantSeeds = "100000"

// patch replaces the one place where a file under internal/ has some text.
type patch struct{ file, old, new string }

const wrongToken = "is not that of a run with no faults"

var launchAnyRoute = patch{"gateway/owner/verbs.go", " || p.Stage != stage {\n\t\t\treturn false", " || stage < 0 {\n\t\t\treturn false"}

// A mutant is the protocol without one safeguard. It exists only as an overlay for the compiler.
var mutants = []struct {
	name    string
	breaks  audit.Promise // or the words of one of the simulator's own problems
	patches []patch
}{
	{"seal", audit.NoOldEpoch, []patch{
		{"stage/holder/reading.go", "b.sealing = nil\n\tb.in.Seal(&h.coder)", "b.sealing = nil"},
	}},
	{"jurors' verdict", audit.NoOldEpoch, []patch{
		{"jury/juror.go", "return c.juror.byKey[mark.Key]", "return 0"},
	}},
	{"lease proof", audit.NoOldEpoch, []patch{
		{"../endpoint/link/session.go", "if now < s.provenUntil {", "if true {"},
	}},
	{"permit", audit.StepOnce, []patch{
		{"stage/holder/permit.go", "return now < p.until", "return true"},
	}},
	{"one offer", audit.StepOnce, []patch{
		{"stage/holder/verbs.go", "!b.turn.offered() || work", "work"},
	}},
	{"kind of work", audit.StepOnce, []patch{
		{"stage/holder/verbs.go", " || work != h.workOf(b)", ""},
	}},
	{"steps only", "panic", []patch{
		{"stage/holder/verbs.go", "work <= Import || ", ""},
	}},
	{"phase", audit.StepOnce, []patch{
		{"stage/holder/scheduler.go", "b.yield == yieldDone || b.yield == yieldAsked && !h.owes(b)", "false"},
	}},
	{"end of a rebuild", audit.StepOnce, []patch{
		{"stage/holder/verbs.go", "most = min(most, max(b.resume, b.limit)-position)", ""},
	}},
	{"open job", wrongToken, []patch{
		{"stage/holder/verbs.go", "!job.open || !b.turn.offered()", "!b.turn.offered()"},
	}},
	{"open job for an export", wrongToken, []patch{
		{"stage/holder/verbs.go", "case !job.open:", ""},
	}},
	{"one export", "exported twice at once", []patch{
		{"stage/holder/verbs.go", " && !e.feed.exporting", ""},
	}},
	{"memory claim", "more than its limit", []patch{
		{"stage/holder/verbs.go", "b.needs() > b.room && !h.claim(b, b.needs(), job.startedAt)", "false"},
		{"stage/holder/verbs.go", "b.room-position, ", ""},
	}},
	{"empty step", "ran 0 positions", []patch{
		{"stage/holder/verbs.go", "most < 1 || ", ""},
	}},
	{"engine's limit on positions", "over its limits", []patch{
		{"stage/holder/verbs.go", "limits.Positions-job.positions", "most"},
	}},
	{"engine's limit on steps", "over its limits", []patch{
		{"stage/holder/verbs.go", " || len(job.steps) >= limits.Steps", ""},
	}},
	{"route at the owner", "refused a message", []patch{launchAnyRoute}},
	{"route at both ends", wrongToken, []patch{
		launchAnyRoute,
		{"stage/holder/bind.go", "m.Stage != h.config.Stage || ", ""},
		{"stage/holder/serving.go", "m.SourceStage() != h.config.Stage", "false"},
		{"gateway/owner/owner.go", "m.SourceStage() >= 0", "false"},
	}},
	{"inputs of drafts", wrongToken, []patch{
		{"stage/holder/drafts.go", "!bytes.Equal(input[:h.inBytes], held.in[count*h.inBytes:][:h.inBytes])", "bytes.Equal(input, nil)"},
	}},
	{"tokens of drafts", wrongToken, []patch{
		{"stage/holder/drafts.go", " && binary.LittleEndian.Uint32(step.Output(right)) == d.held.tokens[right]", ""},
	}},
	{"keeping drafts", "ran a right draft again", []patch{
		{"stage/holder/drafts.go", "held.from != from || b.stepping", "true || b.stepping"},
	}},
	{"resume point after drafts", audit.StepOnce, []patch{
		{"gateway/owner/drafts.go", "g.drafts.accepted = from + count", ""},
	}},
	{"drafts during a repair", audit.StepOnce, []patch{
		{"gateway/owner/drafts.go", " || from <= g.drafts.sealedAt", ""},
	}},
	{"cursor", audit.SameTokens, []patch{
		{"wire/flow/flow.go", "had := in.Cursor - m.From", "m.From = in.Cursor\n\thad := 0"},
	}},
	{"epoch check", audit.NoOldEpoch, []patch{
		{"../endpoint/link/connect.go", "hello.to.Instance == t.instance && slices.Contains(t.names, hello.to.Identity)", "len(t.names) > 0"},
	}},
	{"binding term", audit.StepOnce, []patch{
		{"stage/holder/owners.go", "if o.raise(term) {", "if false {"},
	}},
	{"checksum", audit.SameTokens, []patch{
		{"stage/holder/verify.go", "b.logSums.at[mark.Length] != mark.Sum", "false"},
	}},
	{"checksum of an inexact model's tokens", "follows from another history", []patch{
		{"stage/holder/verify.go", "h.config.Spec.Inexact && h.isLast()", "h.config.Spec.Inexact"},
		{"stage/holder/reuse.go", "if sum != b.inSums.at[length] {", "if false {"},
	}},
	{"hand-back", audit.StepOnce, []patch{
		{"gateway/owner/repair.go", "at = old.final", "at = 0"},
	}},
	{"takeover of a call", audit.StepOnce, []patch{
		{"stage/holder/reuse.go", "case b == nil:", "case b == nil || b.stepping:"},
	}},
	{"delivery before memory is freed", audit.StepOnce, []patch{
		{"stage/holder/handback.go", "b.log.Len() <= b.resume:", "true:"},
	}},
	{"preemption at rest", audit.StepOnce, []patch{
		{"gateway/owner/preemption.go", "max(at, first.at, first.length) <= g.passed()", "true"},
	}},
	{"names of one key", "its key had stored none", []patch{
		{"gateway/owner/names.go", `fmt.Appendf(nil, "client %q", r.Client)`, "nil"},
	}},
	{"lending only what is shared", wrongToken, []patch{
		{"base/running/running.go", " && e.keys[shared] == keys[shared]", ""},
		{"gateway/owner/tokens.go", "m.Sum != g.historySum(m.From)", "false"}, // which would start the generation afresh
	}},
	{"seal of every copy", audit.NoOldEpoch, []patch{
		{"gateway/owner/repair.go", "o.sealCopies(g.slots[stage].copies[1:], old, now)", "true"},
	}},
	{"patience of a search", audit.StepOnce, []patch{
		{"gateway/health/sought.go", "h.Verdict == Gone", "h.Verdict >= Unreachable"},
	}},
	{"results for a resume", audit.StepOnce, []patch{
		{"stage/holder/cache.go", "endedAt + wire.ResultsTime", "endedAt"},
	}},
	{"transcripts for a resume", audit.StepOnce, []patch{
		{"stage/holder/cache.go", "h.leaveTranscript(b, m.Transcript, now)", ""},
	}},
	{"rest before a transcript", audit.StepOnce, []patch{
		{"gateway/owner/rest.go", "max(g.begun(), first.pause.at, first.pause.length) <= passed", "true"},
	}},
	{"seal number", audit.StepOnce, []patch{
		{"gateway/owner/repair.go", " && m.Number == b.seal.Number", ""},
	}},
}

// mutantModes names the mode for a mutant that ordinary seeds seldom put to the test.
var mutantModes = map[string]string{
	"jurors' verdict":          juriesMode.name,
	"transcripts for a resume": resumesMode.name,
	"inputs of drafts":         draftsMode, "tokens of drafts": draftsMode, "keeping drafts": draftsMode,
	"resume point after drafts": draftsMode, "drafts during a repair": draftsMode,
	"patience of a search": resumesMode.name, "route at both ends": "meddling",
	"preemption at rest": "meddling", // where memory is short it can preempt for ever, and that record takes too long to check
}

// mutantScripts names the test for a mutant that thousands of seeds can miss.
var mutantScripts = map[string]string{
	"lease proof":                           "TestAResultThatIsStillOnItsWayDoesNotOutlastItsEpoch",
	"cursor":                                "TestAReaderThrowsAwayWhatItIsSentTwice",
	"checksum of an inexact model's tokens": "TestAResumeTakesNoLaterStagesOfAnotherFork",
}

// A policy's mutant keeps every promise of safety, and makes users wait. So a test catches it, and not the checker.
type policyMutant struct {
	name, test string
	patches    []patch
}

var policyMutants = slices.Concat(lockMutants, notesMutants, cellsMutants, juryMutants, sizesMutants, healthMutants, memoryMutants, tiersMutants, copiesMutants, placementMutants, blameMutants, redoMutants, checksMutants)

var figures = regexp.MustCompile(`measured: .*`)

// TestMutantsOfThePolicy always checks that each patch still applies. With -mutants, it also demands
// that the mutant's test fails, and prints what that measured.
func TestMutantsOfThePolicy(t *testing.T) {
	for _, m := range policyMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			sources := apply(t, m.patches)
			if !*runMutants {
				return
			}
			out := runWith(t, sources, m.test, "-test.v", "-seed", strconv.FormatUint(*workloadSeed, 10))
			lines := figures.FindAll(out, -1)
			for _, line := range lines {
				t.Logf("%s", line)
			}
			if len(lines) == 0 || !bytes.Contains(out, []byte("--- FAIL: "+m.test)) {
				t.Errorf("%s did not catch it:\n%s", m.test, out[max(len(out)-2000, 0):])
			}
		})
	}
}

var caught = regexp.MustCompile(`caught at seed .*`)

// TestMutants always checks that each patch still applies. With -mutants, it also demands that each
// mutant breaks the promise that it names, and not just any.
func TestMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			if test := mutantScripts[m.name]; test != "" {
				catchByScript(t, m.patches, test, m.breaks)
				return
			}
			sources := apply(t, m.patches)
			if !*runMutants {
				return
			}
			out := runWith(t, sources, "TestSeeds", "-until", string(m.breaks), "-seeds", mutantSeeds, "-mode", mutantModes[m.name])
			line := caught.Find(out)
			if line == nil {
				t.Fatalf("no seed showed %q:\n%s", m.breaks, out[max(len(out)-2000, 0):])
			}
			t.Logf("%s", line)
		})
	}
	for _, m := range epochMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			catchByScript(t, m.patches, m.test, m.breaks)
		})
	}
}

func catchByScript(t *testing.T, patches []patch, test string, breaks audit.Promise) {
	t.Helper()
	sources := apply(t, patches)
	if !*runMutants {
		return
	}
	if out := runWith(t, sources, test); !bytes.Contains(out, []byte("--- FAIL: "+test)) || !bytes.Contains(out, []byte(breaks)) {
		t.Fatalf("%s did not show %q:\n%s", test, breaks, out[max(len(out)-2000, 0):])
	}
}

func readSource(t *testing.T, sources map[string]string, file string) (path, source string) {
	t.Helper()
	path, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	if patched, ok := sources[path]; ok {
		return path, patched
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, string(text)
}

// apply returns the text of each patched file, by its path.
func apply(t *testing.T, patches []patch) map[string]string {
	t.Helper()
	sources := map[string]string{}
	for _, p := range patches {
		path, source := readSource(t, sources, filepath.Join("..", "..", p.file))
		if n := strings.Count(source, p.old); n != 1 {
			t.Fatalf("the patch no longer applies: %s has %q %d times, want once", p.file, p.old, n)
		}
		sources[path] = strings.Replace(source, p.old, p.new, 1)
	}
	return sources
}

var testHeading = regexp.MustCompile(`(?m)^func (Test|Fuzz)\w+\(`)

// runWith runs one test of this package on patched sources, and returns its output.
// It names the other tests "_", since compiling those would take most of the time.
func runWith(t *testing.T, sources map[string]string, test string, args ...string) []byte {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	files, err := filepath.Glob("*_test.go")
	must(err)
	for _, file := range files {
		path, source := readSource(t, sources, file)
		sources[path] = testHeading.ReplaceAllStringFunc(source, func(heading string) string {
			if heading == "func "+test+"(" {
				return heading
			}
			return "func _("
		})
	}
	dir, replace := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, strconv.Itoa(len(replace)))
		must(os.WriteFile(replace[path], []byte(source), 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	overlay := filepath.Join(dir, "overlay.json")
	must(os.WriteFile(overlay, text, 0o600))
	args = append([]string{"test", "-vet=off", "-gcflags=../../../...=-dwarf=false", "-overlay", overlay, ".", "-args"}, args...)
	out, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput() // the caller looks for the failure
	return out
}
