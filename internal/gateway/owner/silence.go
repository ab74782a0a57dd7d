package owner

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const stoppedAnswering = "it stopped answering"

// Silence says why a silent holder lost its work no sooner.
type Silence struct {
	// Lasted is how long it had not been heard.
	Lasted time.Duration
	// Suspected is how long it had not been heard when the gateway began to ask after it.
	Suspected time.Duration
	// FencedAt is when it lost its work.
	FencedAt clock.Time
	// WaitedFor is the last thing that the verdict waited for.
	WaitedFor string
}

// RevokeSilent is [Owner.Revoke] for a holder that has stopped answering. One that has lost its work may be
// judged again for a resume's sake, which its moves did not wait for.
func (o *Owner) RevokeSilent(p *Peer, silence Silence) {
	o.Revoke(p, stoppedAnswering)
	if !p.evicted || p.running > 0 {
		p.silence = silence
	}
}

// silence is zero unless that is why the binding is replaced.
func (b *Binding) silence() Silence {
	if b.reason != stoppedAnswering {
		return Silence{}
	}
	silence := b.peer.silence
	silence.FencedAt = b.peer.fencedAt
	return silence
}
