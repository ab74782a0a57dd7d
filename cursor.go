package baton

import (
	"errors"

	"fernhollow.example/baton/internal/gateway/cursor"
)

// This file is the gateway's API for cursors, whose format is in package cursor.

func (g *Gateway) startingCursor(r *Request) (cursor.Place, cursor.Receipt, error) {
	place, brought, err := g.cursors.Start(&cursor.Request{
		Prompt: r.Prompt, Seen: r.Seen, MaxTokens: r.MaxTokens, Sampling: r.Sampling, IgnoreEndOfText: r.IgnoreEndOfText,
		Resumable: r.Resumable, Client: r.Client, Tenant: r.tenant(), Format: r.Format, Cursor: r.Cursor, Ticket: r.Ticket,
	})
	if err != nil && !errors.Is(err, ErrOtherModel) {
		err = invalid("%v", err)
	}
	return place, brought, err
}

// CheckCursor returns the error that [Gateway.Generate] would give for a request's cursor. A server
// can ask before it spends anything on the tokens seen.
func (g *Gateway) CheckCursor(request Request) (err error) {
	if request.Cursor != "" {
		_, _, err = g.startingCursor(&request)
	}
	return err
}

// Issued reports whether the cluster recently gave a cursor to a client. It needs no more of the
// request, so a server can ask before it reads a body. [Gateway.Continues] has the last word.
func (g *Gateway) Issued(cursor, client string) bool {
	return g.cursors.Issued(cursor, client)
}

// IssuedByOlderRelease is [Gateway.Issued] for the cursors that do not name their cluster. It only shows
// that a resume is worth passing on to [Gateway.GatewaysFor], which judge it.
func (g *Gateway) IssuedByOlderRelease(cursor, client string) bool {
	return g.cursors.IssuedByOlderRelease(cursor, client)
}

// IsReplay reports whether the request brought a signed cursor or a ticket that is too old, or has been used too
// often. It has the earlier request's id, but should be billed as a new one.
func (s *Stream) IsReplay() bool { return s.replay }

// ReplayedTokens returns how many of the tokens that were seen before a resume came from replays, whose bills have them.
func (s *Stream) ReplayedTokens() int { return s.replayed }
