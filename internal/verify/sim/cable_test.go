package sim

import (
	"testing"
	"time"
)

func TestCableQueuesAndThenDrops(t *testing.T) {
	var h host
	h.plugIn(80)
	const now = time.Second
	var longest time.Duration
	passed := 0
	for wait, ok := h.in.queue(1000, now); ok; wait, ok = h.in.queue(1000, now) {
		passed, longest = passed+1000+packetHeader, wait
	}
	expectNear(t, "the longest wait", longest, cableQueue, time.Millisecond)
	expectNear(t, "the time for what passed", h.in.timeFor(passed-cableBurst), cableQueue, time.Millisecond)
	if wait, ok := h.out.queue(1000, now); wait > 0 || !ok {
		t.Errorf("the other direction waited %v, with room: %v", wait, ok)
	}
}

func TestThinCableDelaysTokens(t *testing.T) {
	firstToken := func(mbit int) time.Duration {
		file := smallWorkload()
		file.Cluster.ActivationBytes, file.Cluster.Machines.Layout, file.Cluster.Machines.Mbit = 4096, "auto", mbit
		file.Traffic[0].Streams, file.Traffic[0].Prompt = 6, lengths{400, 0, 400}
		seen := play(t, file, replayOptions{check: true}).waits.between(1, 9)
		return quantile(seen.firsts, 0.99)
	}
	// A prompt's activations are 1.6 MB, which take a third of a second at 40 Mbit/s.
	if free, thin := firstToken(0), firstToken(40); thin < free+200*time.Millisecond {
		t.Errorf("first tokens took %v with no limit, and %v on a thin cable", free, thin)
	}
}
