package baton

import (
	"time"

	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
)

// This file admits the choices of a request together, so that none is computed and billed for one that is refused.

// MaxSiblings bounds [Request.Siblings].
const MaxSiblings = 15

// family is a stream's part in that. It is fixed once the stream is accepted.
type family struct {
	pass  cursor.SiblingPass // that it came with
	given string
}

func (s *Stream) signPass(order *owner.Request) {
	if order.Siblings == 0 || order.IsSibling { // which was not judged for any others
		return
	}
	s.given = s.gateway.cursors.SignPass(cursor.SiblingPass{
		First: s.cursor.ID, Count: uint32(order.Siblings), Prompt: uint32(len(order.Prompt)), MaxTokens: uint32(order.MaxTokens),
		Issued: uint32(time.Now().Unix()),
	}, order.Client)
}

// SiblingPass returns the [Request.Pass] for the request's siblings, or "" if it has none.
func (s *Stream) SiblingPass() string { return s.given }

// GavePass reports whether the cluster recently gave a client a [Request.Pass]. A server can ask before it reads a body.
func (g *Gateway) GavePass(pass, client string) bool {
	return pass != "" && g.cursors.ReadPass(pass, client).Count > 0
}
