package owner

import "time"

const stoppedAnswering = "it stopped answering"

// Silence says why a silent holder lost its work no sooner.
type Silence struct {
	// Lasted is how long it had not been heard.
	Lasted time.Duration
	// WaitedFor is the last thing that the verdict waited for.
	WaitedFor string
}

// RevokeSilent is [Owner.Revoke] for a holder that has stopped answering.
func (o *Owner) RevokeSilent(p *Peer, silence Silence) {
	o.Revoke(p, stoppedAnswering)
	p.silence = silence
}

// silence is zero unless that is why the binding is replaced.
func (b *Binding) silence() Silence {
	if b.reason != stoppedAnswering {
		return Silence{}
	}
	return b.peer.silence
}
