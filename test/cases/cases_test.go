// Package cases shows open bugs on real processes. Each script takes about a minute of four to seven quiet cores, so only
// `make known-cases` runs them. Its first comment has its terms, and CONTROL=1 leaves its trigger out.
package cases

import (
	"errors"
	"flag"
	"os/exec"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

var playing = flag.Bool("play", false, "run the scripts")

// play returns the fault that a script shows, or nil.
func play(t *testing.T, name string) error {
	t.Helper()
	if !*playing {
		t.Skip("make known-cases runs this")
	}
	script := exec.CommandContext(t.Context(), "bash", "test/cases/testdata/"+name+".sh")
	script.Dir = "../.."
	out, err := script.CombinedOutput()
	if script.ProcessState.ExitCode() == 1 {
		return errors.New(string(out))
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return nil
}

func TestInexactResumeRedoesMiddleStage(t *testing.T) {
	if err := play(t, "inexact-resume-redoes-middle-stage"); err != nil {
		t.Fatal(err)
	}
}

func TestNotesFloodHeirsLink(t *testing.T) {
	if err := play(t, "notes-flood-heirs-link"); err != nil {
		t.Fatal(err)
	}
}

func TestResumeAfterPreemptionLacksLogprobs(t *testing.T) {
	if err := play(t, "resume-after-preemption-lacks-logprobs"); err != nil {
		t.Fatal(err)
	}
}

func TestBatchLogStallsPriority(t *testing.T) {
	if err := play(t, "batch-log-stalls-priority"); err != nil {
		t.Fatal(err)
	}
}

func TestBatchLogprobsLockOutPriority(t *testing.T) {
	if err := play(t, "batch-logprobs-lock-out-priority"); err != nil {
		t.Fatal(err)
	}
}

func TestBurstOverbooksPrompts(t *testing.T) {
	if err := play(t, "burst-overbooks-prompts"); err != nil {
		t.Fatal(err)
	}
}

func TestBurstOverfillsSharedCores(t *testing.T) {
	if err := play(t, "burst-overfills-shared-cores"); err != nil {
		t.Fatal(err)
	}
}

func TestKnownPausedGatewayWaitsLongAtPeak(t *testing.T) {
	known.Fails(t, "paused-gateway-waits-long-at-peak", play(t, "paused-gateway-waits-long-at-peak"))
}

func TestKillAfterCachedPrefixWaits(t *testing.T) {
	if err := play(t, "kill-after-cached-prefix-waits"); err != nil {
		t.Fatal(err)
	}
}

func TestPreemptedStreamsThrash(t *testing.T) {
	if err := play(t, "preempted-streams-thrash"); err != nil {
		t.Fatal(err)
	}
}

func TestResumeDropsSavedVictim(t *testing.T) {
	if err := play(t, "resume-drops-saved-victim"); err != nil {
		t.Fatal(err)
	}
}

func TestKnownPlainConversationsChangeVersion(t *testing.T) {
	known.Fails(t, "plain-conversations-change-version", play(t, "plain-conversations-change-version"))
}

func TestALastStageCutFromItsGatewayRedoesNoStep(t *testing.T) {
	if err := play(t, "last-stage-cut-from-gateway-redoes-steps"); err != nil {
		t.Error(err)
	}
}

func TestARequestThatOnlyWaitedAtALostGatewayIsRefused(t *testing.T) {
	if err := play(t, "queued-request-fails-with-its-gateway"); err != nil {
		t.Error(err)
	}
}

func TestRefusedChoicesAreNotBilled(t *testing.T) {
	if err := play(t, "refused-choices-are-billed"); err != nil {
		t.Error(err)
	}
}
