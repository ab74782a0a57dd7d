package owner

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the results of a holder that has left with no peer, or has no room for them. The stage's next holder gets them all, for resumes at
// any gateway. A resume here also takes its own along, since it may come sooner or go elsewhere.

type deposit struct {
	wire.Remnant
	payload []byte
	until   clock.Time
	given   bool
}

// custody has at most wire.CustodyBytes for each stage. Beyond that the oldest go.
type custody struct {
	deposits []*deposit // in the order that they came
	tags     map[wire.Tag]int
	bytes    map[int]int64 // by stage
}

func (d *deposit) size() int64 { return int64(d.Size(d.payload)) + wire.RemnantOverhead }

func (c *custody) take(p *Peer, m *wire.Remnant, payload []byte, now clock.Time) {
	if c.tags == nil {
		c.tags, c.bytes = map[wire.Tag]int{}, map[int]int64{}
	}
	d := &deposit{Remnant: *m, payload: slices.Clone(payload), until: now + m.Left(p.link, now)}
	d.Stage, d.given = p.Stage, !p.draining // one that stays has lacked the memory
	c.deposits = append(c.deposits, d)
	c.tags[d.Tag]++
	if c.bytes[d.Stage] += d.size(); c.bytes[d.Stage] > wire.CustodyBytes {
		c.remove(func(old *deposit) bool { return old.Stage == d.Stage && c.bytes[d.Stage] > wire.CustodyBytes })
	}
}

func (c *custody) remove(matches func(*deposit) bool) {
	c.deposits = slices.DeleteFunc(c.deposits, func(d *deposit) bool {
		if !matches(d) {
			return false
		}
		c.bytes[d.Stage] -= d.size()
		if c.tags[d.Tag]--; c.tags[d.Tag] == 0 {
			delete(c.tags, d.Tag)
		}
		return true
	})
}

// transcripts returns those of a completion.
func (c *custody) transcripts(tag wire.Tag, now clock.Time) (found []*wire.Transcribed) {
	if c.tags[tag] == 0 {
		return nil
	}
	for _, d := range c.deposits {
		if m := new(wire.Transcribed); d.Tag == tag && d.AtRest && now < d.until && m.Unpack(d.payload) == nil {
			found = append(found, m)
		}
	}
	return found
}

// passDeposits follows a holder's report.
func (o *Owner) passDeposits(p *Peer, now clock.Time) {
	o.custody.remove(func(d *deposit) bool { return now >= d.until })
	for _, d := range o.custody.deposits {
		if d.given || d.Stage != p.Stage || p.draining {
			continue
		}
		if p.link.Congested() {
			o.Poll(p, now) // whose answer comes once the link has taken those
			return
		}
		d.given = true
		o.giveDeposit(d, p, now)
	}
}

// giveDeposits goes before a Bind, which then finds them.
func (o *Owner) giveDeposits(g *Generation, p *Peer, passed int, now clock.Time) {
	if o.custody.tags[g.tag] == 0 {
		return
	}
	for _, d := range o.custody.deposits {
		if d.Tag == g.tag && d.Stage == p.Stage && d.Generation != g.id && now < d.until && !d.AtRest && d.Serves(g.Length(), passed) {
			o.giveDeposit(d, p, now)
		}
	}
}

func (o *Owner) giveDeposit(d *deposit, p *Peer, now clock.Time) {
	d.At, d.For = now, d.until-now
	o.send(p, &d.Remnant, now, d.payload...)
}
