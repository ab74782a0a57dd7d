package holder

import (
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// The stream ends in its prompt, with most of its inputs still to compute.
func TestKeptResultsHoldNoMoreThanIsCounted(t *testing.T) {
	const accepted, activationBytes = 64, 8 << 10
	spec := model.Spec{Stages: 2, MaxPositions: 100, ActivationBytes: activationBytes}
	h := New(Config{Spec: spec, Stage: 1, Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)}, func(*Holder) Scheduler { return nil })
	b := h.newBinding(&wire.Bind{Prompt: 100, Known: 100, Positions: 100})
	inputs := make([]byte, accepted*activationBytes)
	b.inputs.add(inputs, 0, accepted)
	b.inSums.extend(inputs, activationBytes)
	b.log.Append(make([]byte, h.outBytes), 1)
	b.inputs.done(1)
	b.ended.until = wire.ResultsTime

	h.shed(b, time.Second)
	held := int64(b.inputs.queue.Len()-b.inputs.queue.First()) * activationBytes
	if h.Remnants() != 1 || held > h.ResultBytes() {
		t.Errorf("%d results are kept, with %d bytes of inputs, and count as %d", h.Remnants(), held, h.ResultBytes())
	}
}

// The owner had given the holder up in a long call, and no heir has run that step.
func TestAResumeTakesOverAReplacedBindingThatIsInItsNextStep(t *testing.T) {
	const prompt, earlier = 20, 7
	spec := model.Spec{Stages: 2, MaxPositions: 100, ActivationBytes: 8}
	h := New(Config{Spec: spec, Memory: 1 << 30, Logger: slog.New(slog.DiscardHandler)}, func(*Holder) Scheduler { return nil })
	b := h.newBinding(&wire.Bind{Prompt: prompt, Known: prompt, Positions: 100})
	b.log.Append(make([]byte, prompt*h.outBytes), prompt)
	b.generation, b.ended.replaced = earlier, true
	resume := &wire.Bind{Generation: earlier + 1, Earlier: earlier, Role: wire.Current, Known: prompt + 1, Seen: wire.Mark{Length: 1}}

	for _, b.stepping = range []bool{false, true} {
		if takes := h.earlierSelf(resume) == b; takes != b.stepping {
			t.Errorf("in a step: %v; taken over: %v", b.stepping, takes)
		}
	}
}
