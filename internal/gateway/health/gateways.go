package health

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has other gateways witness for holders that this one misses. If they cannot reach those either,
// the holders have failed, and sending clients away would gain nothing.

// gateway is another gateway.
type gateway struct {
	peer       link.Peer
	host, zone string
}

// consultation is what other gateways have been asked since some holders were first missed.
type consultation struct {
	since, askedAt clock.Time
	unasked        []*link.Session // still connecting
	questions      []*link.Question
	// confirmedAt is when one last said that it misses them too.
	confirmedAt clock.Time
	refuted     bool // one has reached them
}

// AddGateway takes the directory's entry of another gateway.
func (d *Detector) AddGateway(peer link.Peer, host, zone string) {
	d.gateways = append(d.gateways, gateway{peer, host, zone})
}

// RemoveGateway forgets the gateway of that name, if there is one.
func (d *Detector) RemoveGateway(name string) {
	d.gateways = slices.DeleteFunc(d.gateways, func(g gateway) bool { return g.peer.Name == name })
}

// consult asks a few gateways about a holder, once in each consultTime.
func (d *Detector) consult(missed *Holder, now clock.Time) {
	c := &d.consultation
	if missed == nil {
		*c = consultation{}
		return
	}
	if c.since == 0 {
		c.since = now
	}
	found := findingOf(c.questions)
	if found == link.Unreached {
		c.confirmedAt = now
	}
	c.refuted = c.refuted || found == link.Reached
	if now-c.askedAt >= consultTime {
		c.askedAt, c.questions, c.unasked = now, nil, nil
		for _, g := range d.pickGateways() {
			c.unasked = append(c.unasked, d.links.Open(g.peer, now))
		}
	}
	c.unasked = slices.DeleteFunc(c.unasked, func(s *link.Session) bool {
		if s.Connected() {
			c.questions = append(c.questions, s.AskAbout(missed.Link.Session(), consultTime/3, now))
		}
		return s.Connected()
	})
}

// pickGateways leaves out those that share this one's machine, and so its cut, unless there are no others.
func (d *Detector) pickGateways() []gateway {
	picked := slices.DeleteFunc(slices.Clone(d.gateways), func(g gateway) bool { return g.host == d.Host })
	if len(picked) == 0 {
		picked = slices.Clone(d.gateways)
	}
	d.config.Random.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
	return picked[:min(len(picked), witnessCount)]
}

// confirmed lasts, so that one which hears the holders come back a moment sooner does not count against this one.
func (c *consultation) confirmed(now clock.Time) bool {
	return c.confirmedAt > 0 && now-c.confirmedAt < 2*CutOffTime
}

// blamesGateway reports whether another reaches what this one misses. If it seems to be alone, no answer counts as that.
func (c *consultation) blamesGateway(alone bool, now clock.Time) bool {
	asked := c.since > 0 && now-c.since >= consultTime
	return asked && !c.confirmed(now) && (c.refuted || alone)
}
