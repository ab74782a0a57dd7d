package cursor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A client whose acceptance was lost has no cursor, and so sends its request anew. If both tries bring
// the same ticket, they get the same id, and are billed as one. That gains a cheat no more than
// replaying a cursor does: the id covers the whole request, and fixes the seed.

// idFor returns the id of a new request at its place. It is false unless the request has a recent ticket.
func (is *Issuer) idFor(r *Request, c *Place) (id ID, ok bool) {
	stamp, _, _ := strings.Cut(r.Ticket, "-")
	seconds, err := strconv.ParseUint(stamp, 10, 32)
	if err != nil || time.Since(time.Unix(int64(seconds), 0)).Abs() > Window {
		return id, false
	}
	signer := hmac.New(sha256.New, is.Secret)
	_, _ = fmt.Fprintf(signer, "ticket %q %x %d", r.Ticket, c.digest, r.MaxTokens) // a hash cannot fail
	return ID(signer.Sum(binary.BigEndian.AppendUint32(nil, uint32(seconds)))), true
}
