package openai

import (
	"testing"
	"time"
)

func TestOnlyAStarvedGatewayWithQuickerPeersElsewhereHandsStreamsOff(t *testing.T) {
	c := newCluster(t).start(1)
	slow := c.front()
	defer c.holdAt(len("hi"))()
	const streams = keptStreams + 20
	for range streams {
		slow.post(ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`), startHeader, "keep")
	}
	keeps := func(lag time.Duration, starved bool, looks int) int {
		s := &shedder{gateway: slow.gateway, lag: func() time.Duration { return lag }, starved: func() bool { return starved }}
		for range looks {
			s.look(t.Context(), cpuWaitPeriod)
		}
		return slow.gateway.Pulse().Live
	}
	c.front()
	await(t, "a peer on its machine", func() bool { return len(slow.gateway.Peers()) == 1 })
	wantSame(t, keeps(time.Hour, true, 20), streams)

	c.node.Host = "elsewhere"
	c.front()
	await(t, "a peer elsewhere", func() bool { return len(slow.gateway.Peers()) == 2 })
	wantSame(t, keeps(time.Hour, false, 20), streams)
	wantSame(t, keeps(shedLag, true, 20), streams)
	wantSame(t, keeps(time.Hour, true, shedAfter-1), streams)
	await(t, "hand-offs", func() bool { return keeps(time.Hour, true, 20) <= keptStreams })
	if live := slow.gateway.Pulse().Live; live < keptStreams*9/10 {
		t.Errorf("it has kept only %d", live)
	}
}
