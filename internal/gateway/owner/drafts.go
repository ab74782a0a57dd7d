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
// count as delivered, so an heir rebuilds them, and must reproduce what they gave.

// drafts is what a generation's route has gained by drafts.
type drafts struct {
	// accepted is the end of the latest drafts whose tokens the history has.
	accepted int
	// sealedAt is the history's length when readers were last sealed, to replace a stage. Its heir knows of no drafts
	// that were then on their way, and will step their positions, so they must not be accepted.
	sealedAt int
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
	if g.id == 0 || g.history.Len() != from+1 || from <= g.drafts.sealedAt {
		return
	}
	g.drafts.accepted = from + count
	o.record(record.Event{
		Kind: record.Foreseen, Stage: len(g.slots), Source: g.in.Source, From: from, Count: count, Name: s.Peer().Name, Epoch: s.Peer().Epoch,
	}, g, now)
	for ; len(tokens) > 0 && g.id != 0; tokens = tokens[model.TokenBytes:] {
		o.takeToken(g, binary.LittleEndian.Uint32(tokens), nil, now)
	}
}

// consumed is what the owner has had of the last stage, with the tokens of its accepted drafts.
func (g *Generation) consumed() wire.Mark {
	end := max(g.in.Cursor, g.drafts.accepted)
	return wire.Mark{Length: end, Sum: g.sumBetween(g.inSum, g.in.Cursor+1, end+1)}
}
