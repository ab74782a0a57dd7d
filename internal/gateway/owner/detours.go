package owner

import (
	"maps"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file carries a subscription between two holders whose link is dead. The reader's credit bounds what is under way.

// detours has the link of each such subscription's reader, which may be a refill that the owner does not know.
type detours map[wire.Pair]*link.Session

// Detour has a stage read the one before it by way of the owner, until one of the two is replaced.
func (o *Owner) Detour(g *Generation, stage int, now clock.Time) {
	if g.id == 0 || stage == 0 {
		return
	}
	reader, source := g.Current(stage), g.Current(stage-1)
	if !reader.Lost() && !source.Lost() && reader.detoured != source.id {
		reader.detoured = source.id
		o.send(reader.peer, &wire.Detour{Pair: wire.Pair{Reader: reader.id, Source: source.id}}, now)
	}
}

func (o *Owner) beginDetour(s *link.Session, m *wire.Subscribe, now clock.Time) {
	if o.bindings[m.Source] != nil {
		o.detours[m.Pair] = s
		o.passToSource(m, m.Pair, now)
	}
}

// passToSource reports whether a reader's message was for a detour.
func (o *Owner) passToSource(m wire.Message, pair wire.Pair, now clock.Time) bool {
	if o.detours[pair] == nil {
		return false
	}
	o.send(o.bindings[pair.Source].peer, m, now)
	return true
}

// passToReader reports whether a source's message, as it was encoded, was for a detour.
func (d detours) passToReader(pair wire.Pair, message []byte) bool {
	s := d[pair]
	if s != nil {
		s.Send(message, nil)
	}
	return s != nil
}

func (d detours) end(b *Binding) {
	maps.DeleteFunc(d, func(pair wire.Pair, _ *link.Session) bool { return pair.Reader == b.id || pair.Source == b.id })
}
