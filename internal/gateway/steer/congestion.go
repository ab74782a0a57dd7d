package steer

import (
	"slices"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a crowd of bindings from overflowing a link. Each carries its request's fields and keys,
// so those of one lost holder can be more than a link may queue, which would end it for all its streams.

// linkLine is the generations that wait to make a binding on one holder. Those whose streams wait go first.
type linkLine struct {
	peer             *owner.Peer
	awaited, standby fifo.Queue[*owner.Generation]
	has              map[*owner.Generation]bool // whether it is awaited
}

func congested(p *owner.Peer) bool {
	link := p.Session()
	return link != nil && link.Congested() && !link.Ended()
}

// waitsForLink reports whether a holder's link is congested. The generation is then reconciled once it is not.
func (s *Gateway) waitsForLink(g *owner.Generation, p *owner.Peer, awaited bool) bool {
	if !congested(p) {
		return false
	}
	at := slices.IndexFunc(s.linkLines, func(l *linkLine) bool { return l.peer == p })
	if at < 0 {
		at, s.linkLines = len(s.linkLines), append(s.linkLines, &linkLine{peer: p, has: map[*owner.Generation]bool{}})
	}
	l := s.linkLines[at]
	switch was, waits := l.has[g]; {
	case awaited && !was:
		l.awaited.Push(g)
		l.has[g] = true
	case !waits:
		l.standby.Push(g)
		l.has[g] = false
	}
	return true
}

// AddSpare is the owner's, except that it waits for a congested link.
func (s *Gateway) AddSpare(g *owner.Generation, stage int, p *owner.Peer, kind owner.Spare, now clock.Time) {
	if !s.waitsForLink(g, p, !kind.Copy || kind.Urgent || kind.Force) {
		s.Owner.AddSpare(g, stage, p, kind, now)
	}
}

// serveLinkLines reconciles those that wait, for as long as their links have room.
func (s *Gateway) serveLinkLines(now clock.Time) {
	for _, l := range s.linkLines {
		for _, line := range []*fifo.Queue[*owner.Generation]{&l.awaited, &l.standby} {
			for line.Len() > 0 && !congested(l.peer) {
				g := line.Pop()
				delete(l.has, g)
				s.reconcile(g, now)
			}
		}
	}
	s.linkLines = slices.DeleteFunc(s.linkLines, func(l *linkLine) bool { return l.awaited.Len()+l.standby.Len() == 0 })
}
