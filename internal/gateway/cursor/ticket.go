package cursor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"fernhollow.example/baton/internal/base/ticket"
)

// A client whose acceptance was lost has no cursor, and so sends its request anew. If both tries bring
// the same ticket, they get the same id, and are billed as one. That gains a cheat no more than
// replaying a cursor does: the id covers the whole request, and fixes the seed.

// idFor returns the id of a new request at its place. It is false unless the request has a recent ticket.
func (is *Issuer) idFor(r *Request, c *Place) (id ID, ok bool) {
	date, ok := ticket.Date(r.Ticket)
	if !ok || !is.isRecent(date, ticket.Lifetime) {
		return id, false
	}
	signer := hmac.New(sha256.New, binary.BigEndian.AppendUint64(nil, is.Salt()))
	_, _ = fmt.Fprintf(signer, "ticket %q %x %d", r.Ticket, c.digest, r.MaxTokens) // a hash cannot fail
	return ID(signer.Sum(binary.BigEndian.AppendUint32(nil, uint32(date.Unix())))), true
}

// Salt keeps clients from computing ids, and so from searching for two requests with one bill. All gateways must
// have the same, also while the cluster's key changes. So it is the directory's first incarnation, which is random.
func (is *Issuer) Salt() uint64 {
	is.salt.CompareAndSwap(0, is.Cluster())
	return is.salt.Load()
}

// OfferSalt takes another gateway's, or 0. One from before a wipe wins, and of two such the lower.
func (is *Issuer) OfferSalt(other uint64) {
	for present := is.Cluster(); other != 0 && other != present; {
		if own := is.Salt(); own != present && own <= other || is.salt.CompareAndSwap(own, other) {
			return
		}
	}
}

// Ticketed reports whether the id is that of a ticket.
func (c *Place) Ticketed() bool { return c.ticketed }
