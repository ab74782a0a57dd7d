package baton

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
)

// A cursor is, in URL-safe base64 with no padding:
//
//	12 bytes      the completion id
//	8 bytes       the generation
//	4 bytes each  its holders, by stage
//	8 bytes       a digest of the request, the generation and the output so far
//
// It grants nothing. The digest only catches a cursor that is sent with the wrong request or
// tokens. What guards a generation's state is the tag: holders let only a request with the same
// client, prompt and sampling reuse it.

// completionID is the time in seconds, then random bytes.
type completionID [12]byte

func newCompletionID() (id completionID) {
	binary.BigEndian.PutUint32(id[:], uint32(time.Now().Unix()))
	_, _ = rand.Read(id[4:]) // it cannot fail
	return id
}

func (id completionID) String() string { return hex.EncodeToString(id[:]) }
func (id completionID) seed() uint64   { return binary.BigEndian.Uint64(id[4:]) }

func (id completionID) created() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint32(id[:])), 0)
}

// cursor is a place in a completion.
type cursor struct {
	id     completionID
	tag    wire.Tag
	tokens int
	digest uint64
}

func (c *cursor) advance(tokens []Token) {
	for _, token := range tokens {
		c.digest = bits.RotateLeft64((c.digest^uint64(token))*0x9e3779b97f4a7c15, 29)
	}
	c.tokens += len(tokens)
}

func (c *cursor) encode(dst []byte, where owner.Whereabouts) []byte {
	raw := append(make([]byte, 0, 64), c.id[:]...)
	raw = binary.LittleEndian.AppendUint64(raw, where.Generation)
	for _, holder := range where.Holders {
		raw = binary.LittleEndian.AppendUint32(raw, holder)
	}
	return base64.RawURLEncoding.AppendEncode(dst, binary.LittleEndian.AppendUint64(raw, c.digest^where.Generation))
}

// startingCursor returns the place where a request starts, and where its state may still be held.
func startingCursor(r *Request, stages int) (c cursor, where owner.Whereabouts, err error) {
	if r.Resumable || r.Cursor != "" {
		c.tag = tagOf(r)
	}
	if r.Cursor == "" {
		c.id = newCompletionID()
		c.digest = c.tag[0] ^ c.id.seed()
		return c, where, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(r.Cursor)
	if err != nil || len(raw) != len(c.id)+8+4*stages+8 {
		return c, where, invalid("the cursor is malformed")
	}
	raw = raw[copy(c.id[:], raw):]
	where.Generation = binary.LittleEndian.Uint64(raw)
	for raw = raw[8:]; len(raw) > 8; raw = raw[4:] {
		where.Holders = append(where.Holders, binary.LittleEndian.Uint32(raw))
	}
	c.digest = c.tag[0] ^ c.id.seed()
	if c.advance(r.Seen); c.digest^where.Generation != binary.LittleEndian.Uint64(raw) {
		return c, where, invalid("the cursor does not match this request and the tokens seen")
	}
	return c, where, nil
}

func tagOf(r *Request) wire.Tag {
	bytes := fmt.Appendf(make([]byte, 0, 128+4*len(r.Prompt)), "%q %v\n", r.Client, r.Sampling)
	for _, token := range r.Prompt {
		bytes = binary.LittleEndian.AppendUint32(bytes, token)
	}
	sum := sha256.Sum256(bytes)
	return wire.Tag{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}
