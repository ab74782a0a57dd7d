package owner

import (
	"encoding/binary"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file takes the tokens that follow drafts. Package holder has an example.
//
// They come before any stage has the drafts' positions in its log, which takes one more pass. Meanwhile those positions
// count as delivered, so an heir rebuilds them, and does not step them.

// drafts is what a generation's route has gained by drafts.
type drafts struct {
	// accepted is the positions of the latest drafts whose tokens the history has.
	accepted wire.Span
	// replacedAt is the history's length when a stage last got an heir. That heir knows of no drafts that were then
	// on their way, and will step their positions, so they must not be accepted.
	replacedAt int
}

// prepareHeir returns the least resume point for an heir that is about to become current.
func (d *drafts) prepareHeir(length int) int {
	d.replacedAt = length
	return d.accepted.To
}

func (o *Owner) takeDrafted(s *link.Session, m *wire.Drafted, payload []byte, now clock.Time) error {
	if o.byID.Get(m.Reader) == nil { // it may be of a detour that has ended
		return nil
	}
	tokens, drafted, err := m.Cut(payload, model.TokenBytes)
	if err != nil {
		return err
	}
	return o.takeTokens(s, &m.Data, tokens, drafted, now)
}

// acceptDrafts takes the tokens after some drafts, if the first of those is the token that the history has just gained.
func (o *Owner) acceptDrafts(g *Generation, s *link.Session, tokens []byte, now clock.Time) {
	from, count := g.in.Cursor, len(tokens)/model.TokenBytes
	if g.id == 0 || g.history.Len() != from+1 || from <= g.drafts.replacedAt {
		return
	}
	g.drafts.accepted = wire.Span{From: from, To: from + count}
	o.record(record.Event{
		Kind: record.Foreseen, Stage: len(g.slots), Source: g.in.Source, From: from, Count: count, Name: s.Peer().Name, Epoch: s.Peer().Epoch,
	}, g, now)
	for ; len(tokens) > 0 && g.id != 0; tokens = tokens[model.TokenBytes:] {
		o.takeToken(g, binary.LittleEndian.Uint32(tokens), nil, now)
	}
}

// repeatsDrafts reports whether the last stage's log, from a position on, has the tokens that its drafts gave.
// No checksum covers those until now, so an heir may have rebuilt others unnoticed.
func (g *Generation) repeatsDrafts(from int, tokens []byte) bool {
	accepted := g.drafts.accepted
	for position := max(from, accepted.From); position < min(from+len(tokens)/model.TokenBytes, accepted.To); position++ {
		if binary.LittleEndian.Uint32(tokens[(position-from)*model.TokenBytes:]) != g.tokenAt(position+1) {
			return false
		}
	}
	return true
}
