package placement

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the five-second promise at a stage with no disk. What the survivors of a loss cannot hold
// is rebuilt for each turn in memory. Nothing can be done about answers that turn out longer than usual,
// so generations count as the longest that they may be.

// turnRebuilds is what a turn adds to a stream's wait, in rebuilds of the longest generation: that one keeps
// its memory for twice the time of its rebuild, and then the stream needs its own.
const turnRebuilds = 3

// work is a count of generations, and the bytes that they could grow to: all together, and the longest alone.
type work struct{ count, most, longest int64 }

func (w work) plus(other work) work {
	return work{w.count + other.count, w.most + other.most, max(w.longest, other.longest)}
}

// space is free memory for some work. A generation cannot be divided, so each holder but one may be left with a gap.
type space struct {
	work
	places, beyondGaps int64
}

func (s *space) add(free int64) {
	if free >= s.longest {
		s.places, s.beyondGaps = s.places+free/max(s.longest, 1), s.beyondGaps+free-s.longest
	}
}

// beyond is at least the part of the work that finds no room.
func (s *space) beyond() work { return work{s.count - s.places, s.most - s.beyondGaps, s.longest} }

func (s *space) enough() bool {
	return s.places >= s.count || s.places > 0 && s.longest+s.beyondGaps >= s.most
}

// prospect is a stage as it would be if one holder took a request.
type prospect struct {
	*Fleet
	taker *Holder
	near  []*Holder // the part of the stage that is looked at
	added work
}

// survivorsCope reports whether a holder's work would fit the stage, also after any one loss, if it took a request.
func (f *Fleet) survivorsCope(h *Holder, request *Request) bool {
	if !h.Report.Diskless {
		return true
	}
	p := prospect{f, h, f.near(h), work{1, f.most(h.Stage, request), f.longest(h.Stage, request)}}
	// Peers' reports can be old, so each holder also keeps to its share. An idle one need not, so that any size gets in.
	own := p.workAt(h)
	lost, left := f.loss(h)
	if left < 1 { // nothing would survive it, and its own turns must still be in time
		return Live(h) == 0 || own.most <= p.room(own.longest)
	}
	if Live(h) > 0 && own.most*int64(lost+left) > p.room(own.longest)*int64(left) {
		return false
	}
	// The request also takes room that its peers' work would need. Two of them are the hardest to replace.
	fullest, longest := h, h
	var worst work
	for _, peer := range p.near {
		if peer == h || !stays(peer) {
			continue
		}
		w := p.workAt(peer)
		if w.most > worst.most {
			fullest, worst.most = peer, w.most
		}
		if w.longest > worst.longest {
			longest, worst.longest = peer, w.longest
		}
	}
	if int64(lost+1)*max(worst.most, own.most) <= h.Report.Memory {
		return true
	}
	present := prospect{f, h, p.near, work{}}
	exposes := func(peer *Holder) bool { return !p.bears(peer) && present.bears(peer) }
	return p.bears(h) && !exposes(fullest) && !exposes(longest)
}

// near returns a holder with as many of its peers as would share a loss, so that a large fleet costs no more to judge.
func (f *Fleet) near(h *Holder) []*Holder {
	column := f.columns[h.Stage]
	size := min(2*maxPartners+1, len(column))
	return column[min(max(slices.Index(column, h)-maxPartners, 0), len(column)-size):][:size]
}

func stays(h *Holder) bool { return h.Verdict <= health.Suspect && !h.Leaving }

func (p prospect) workAt(h *Holder) (w work) {
	if live := int64(Live(h)); live > 0 { // or else the report is of generations that have ended
		w = work{live, h.Report.Most, max(h.Report.Longest, h.Report.Most/live)}
	}
	if h == p.taker {
		w = w.plus(p.added)
	}
	return w
}

// rebuildable is the bytes of state that can be rebuilt in time, or 0 if that is unknown.
func (p prospect) rebuildable() int64 {
	if bulk := p.taker.Report.Bulk; bulk > 0 {
		return int64(maxExposed/bulk) * wire.PositionBytes(p.spec, p.taker.Stage)
	}
	return 0
}

// room is the work that a survivor can have: its memory, and what turns could rebuild in time beside a longest generation.
func (p prospect) room(longest int64) int64 {
	return p.taker.Report.Memory + max(p.rebuildable()-turnRebuilds*longest, 0)
}

// needsStandbys reports whether some work cannot do without. They take their memory all the time, and not just after a loss.
func (p prospect) needsStandbys(w work) bool {
	return w.longest > p.rebuildable() && p.rebuildable() > 0
}

// free is what a holder could give to some work of its peers.
func (p prospect) free(h *Holder, theirs work) int64 {
	own := p.workAt(h)
	if p.needsStandbys(theirs) {
		return standbyRoom(p.taker.Report.Memory, own.most)
	}
	return p.room(max(own.longest, theirs.longest)) - own.most
}

// bears reports whether the work that would be lost with a holder fits the survivors, or there would be none.
func (p prospect) bears(h *Holder) bool {
	together, _ := p.loss(h)
	survives := func(peer *Holder) bool { return peer != h && stays(peer) && (together == 1 || !h.Together(peer)) }
	var lost, standbys space
	survivors := 0
	for _, peer := range p.near {
		switch w := p.workAt(peer); {
		case peer.Verdict > health.Suspect: // its work has moved
		case !survives(peer):
			lost.work = lost.plus(w)
		case p.needsStandbys(w):
			standbys.work = standbys.plus(w)
			fallthrough
		default:
			survivors++
		}
	}
	if p.needsStandbys(lost.work) { // they share the survivors with those of the survivors' own work, unless it has room for these
		for _, peer := range p.near {
			if stays(peer) && !survives(peer) {
				standbys.add(p.free(peer, standbys.work))
			}
		}
		if !standbys.enough() {
			lost.work = lost.plus(standbys.beyond())
		}
	}
	for _, peer := range p.near {
		if survives(peer) && !lost.enough() {
			lost.add(p.free(peer, lost.work))
		}
	}
	return survivors == 0 || lost.enough()
}
