// Package cursor is the format of the cursors with which streams resume, and the limits on their use.
package cursor

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"math"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// A cursor is, in URL-safe base64 with no padding:
//
//	1 byte        the version
//	12 bytes      the completion id
//	4 bytes       the start of the model's fingerprint
//	4 bytes       when it was issued, in seconds
//	4 bytes       the number of output tokens
//	4 bytes       the prompt tokens that the first acceptance found stored, and its tier
//	1 byte        how many times the completion has been resumed, up to 255
//	8 bytes       the generation
//	4 bytes each  its holders, by stage, and then their standbys
//	8 bytes       the cells that its gateway uses, only if the fleet is divided
//	4 bytes each  any other holders that its tokens may rest on
//	8 bytes       how many of the tokens replays were billed for, only if any were
//	4 bytes       their build, only if the model has no Settings
//	8 bytes       the check
//	12 bytes      the signature, which ends with the 4 bytes of the pass
//
// The check is a digest of the fields above, the whole model, the request, the output so far, and whether
// that has reached MaxTokens. It keeps one answer from being joined to another, and needs no secret. The
// signature proves that the work was accepted, so that new requests cannot crowd out its resume. Checking it
// takes the whole request, so the pass signs just the id, the time, the client and the cluster: a server
// can then tell its own revoked key from a stranger, unread, even if another cluster has its secret.
// None of them guards a generation's state: holders give that only to a request with the same tag.
const (
	cursorVersion  = 2
	headBytes      = 38 // up to the holders
	stampBytes     = 21 // up to the end of the time
	checkBytes     = 8
	signatureBytes = 12
	passBytes      = 4
)

// ID is the time in seconds, then random bytes.
type ID [12]byte

// NewID returns an id of the present time.
func NewID() (id ID) {
	binary.BigEndian.PutUint32(id[:], uint32(time.Now().Unix()))
	_, _ = rand.Read(id[4:]) // it cannot fail
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Seed is for a request that has none.
func (id ID) Seed() uint64 { return binary.BigEndian.Uint64(id[4:]) }

// Created is when the completion was first accepted.
func (id ID) Created() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint32(id[:])), 0)
}

// Place is a place in a completion.
type Place struct {
	ID        ID
	model     [4]byte
	tag       wire.Tag
	Tokens    int
	maxTokens int
	stages    int
	Resumes   uint8
	ticketed  bool              // its id is that of a ticket
	digest    [sha256.Size]byte // of the request and the tokens

	// issued stands in for the present time until a new token, once resumes can count no further or
	// a billed cursor has expired. Resumes would otherwise keep it fresh for ever.
	issued time.Time

	client  string
	cluster uint64
	// pass is that of the cursors that begin with stamp. It changes once a second, and not with each token.
	stamp [stampBytes]byte
	pass  [passBytes]byte

	signer  hash.Hash
	scratch []byte
}

// Receipt is what a cursor says of the time when it was issued.
type Receipt struct {
	Where  owner.Whereabouts
	Cached int
	Tier   wire.Tier
	// Replayed is how many of the tokens are on the bills of replays, and so not on the completion's own.
	Replayed int
	// Issued is by the wall clock of the gateway that issued it.
	Issued time.Time
	// Expired means that it is too old to be privileged, by every gateway's clock.
	Expired bool
	// Signed means that it was issued with a secret that this gateway accepts, for the same MaxTokens.
	Signed bool
}

// signedBy reports whether a signer signed a cursor that c has decoded.
func (c *Place) signedBy(signer hash.Hash, text string) bool {
	raw, _ := base64.RawURLEncoding.DecodeString(text)
	size := len(raw) - checkBytes - signatureBytes
	theirs := *c
	theirs.signer = signer
	return hmac.Equal(theirs.seal(raw[:size:size])[:len(raw)-passBytes], raw[:len(raw)-passBytes])
}

// CompletionTag tells the completion from others of the same request, so that only its own resumes take its state.
func (c *Place) CompletionTag() wire.Tag { return wire.Tag(wire.Key(c.tag).Next(c.ID[:])) }

// Advance moves the place past some tokens.
func (c *Place) Advance(tokens []model.Token) {
	var link [sha256.Size + 4]byte
	for _, token := range tokens {
		copy(link[:], c.digest[:])
		binary.LittleEndian.PutUint32(link[sha256.Size:], token)
		c.digest = sha256.Sum256(link[:])
	}
	c.Tokens += len(tokens)
	if len(tokens) > 0 {
		c.issued = time.Time{}
	}
}

// Encode appends the place's cursor.
func (c *Place) Encode(dst []byte, r Receipt) []byte {
	raw := c.scratch[:0]
	raw = append(raw, cursorVersion)
	raw = append(append(raw, c.ID[:]...), c.model[:]...)
	raw = binary.LittleEndian.AppendUint32(raw, uint32(cmp.Or(c.issued, r.Issued).Unix()))
	raw = binary.LittleEndian.AppendUint32(raw, uint32(c.Tokens))
	raw = binary.LittleEndian.AppendUint32(raw, r.packCached())
	raw = append(raw, c.Resumes)
	raw = binary.LittleEndian.AppendUint64(raw, r.Where.Generation)
	for _, holder := range r.Where.Holders {
		raw = binary.LittleEndian.AppendUint32(raw, holder)
	}
	raw = appendScope(raw, r.Where.Scope, c.stages)
	raw = appendReplayed(appendMakers(raw, r.Where, c.stages), r.Replayed, c.stages)
	if r.Where.Build != 0 {
		raw = binary.LittleEndian.AppendUint32(raw, r.Where.Build)
	}
	c.scratch = c.seal(raw)
	return base64.RawURLEncoding.AppendEncode(dst, c.scratch)
}

// seal appends the check and the signature to a cursor's fields.
func (c *Place) seal(fields []byte) []byte {
	if stamp := [stampBytes]byte(fields); stamp != c.stamp {
		c.stamp, c.pass = stamp, passOf(c.signer, stamp, c.client, c.cluster)
	}
	size := len(fields)
	fields = append(fields, c.digest[:]...)
	if c.Tokens == c.maxTokens {
		fields = append(fields, '$') // A server sends all text that it held back with the last token.
	}
	check := sha256.Sum256(fields)
	fields = append(fields[:size], check[:]...)
	fields = binary.LittleEndian.AppendUint32(fields, uint32(c.maxTokens))
	c.signer.Reset()
	c.signer.Write(fields[size:])
	signed := c.signer.Sum(fields[:size+checkBytes])[:size+checkBytes+signatureBytes-passBytes]
	return append(signed, c.pass[:]...)
}

func passOf(signer hash.Hash, stamp [stampBytes]byte, client string, cluster uint64) [passBytes]byte {
	signer.Reset()
	_, _ = fmt.Fprintf(signer, "pass %x %q %x", stamp, client, cluster) // a hash cannot fail
	return [passBytes]byte(signer.Sum(nil))
}

func issuedAt(raw []byte) time.Time {
	return time.Unix(int64(binary.LittleEndian.Uint32(raw[stampBytes-4:])), 0)
}

// decode checks a client's cursor against c, which has advanced over the tokens seen, and takes its id.
func (c *Place) decode(text string) (Receipt, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	size := len(raw) - checkBytes - signatureBytes
	switch {
	case err == nil && isFirstVersion(raw):
		return Receipt{}, fmt.Errorf("%w: an older version of baton issued it, and it does not name its model", ErrOtherModel)
	case err != nil || !isWellFormed(raw):
		return Receipt{}, errors.New("the cursor is malformed")
	case [4]byte(raw[13:]) != c.model:
		return Receipt{}, fmt.Errorf("%w: the gateway that issued it has other model settings", ErrOtherModel)
	}
	number := func(at int) uint32 { return binary.LittleEndian.Uint32(raw[at:]) }
	if tokens := int(number(21)); tokens != c.Tokens {
		return Receipt{}, fmt.Errorf("the cursor follows %d tokens, but %d were given as seen", tokens, c.Tokens)
	}
	want := c.seal(raw[:size:size])
	if !hmac.Equal(want[:size+checkBytes], raw[:size+checkBytes]) {
		if hasOlderPass(c.signer, raw, c.client) {
			return Receipt{}, fmt.Errorf("%w: an older version of baton issued it, which may read this request otherwise", ErrOtherModel)
		}
		return Receipt{}, errors.New("the cursor does not match this request, the tokens seen, or this gateway's tokenizer")
	}
	c.ID, c.Resumes = ID(raw[1:]), min(raw[29], math.MaxUint8-1)+1
	if c.Resumes == math.MaxUint8 {
		c.issued = issuedAt(raw)
	}
	cached, tier := unpackCached(number(25))
	where, replayed := whereaboutsIn(raw, c.stages)
	return Receipt{Where: where, Issued: issuedAt(raw), Cached: cached, Tier: tier, Replayed: int(min(replayed, uint32(c.Tokens)))}, nil
}

func isWellFormed(raw []byte) bool {
	rest := len(raw) - headBytes - checkBytes - signatureBytes
	fits := rest >= 0 && rest <= 4*maxCursorWords
	return fits && rest%4 == 0 && raw[0] == cursorVersion
}

func whereaboutsIn(raw []byte, stages int) (where owner.Whereabouts, replayed uint32) {
	where = owner.Whereabouts{Generation: binary.LittleEndian.Uint64(raw[30:])}
	size := len(raw) - checkBytes - signatureBytes
	if (size-headBytes)%8 != 0 {
		size -= 4
		where.Build = binary.LittleEndian.Uint32(raw[size:])
	}
	for at := headBytes; at < size; at += 4 {
		where.Holders = append(where.Holders, binary.LittleEndian.Uint32(raw[at:]))
	}
	where.Holders, replayed = cutReplayed(where.Holders, stages)
	where.Holders, where.Scope = cutScope(where.Holders, stages)
	where.Holders, where.Makers = cutMakers(where.Holders, stages)
	return where, replayed
}

// hasOlderPass recognizes the cursors whose pass did not name the cluster. It grants nothing.
func hasOlderPass(signer hash.Hash, raw []byte, client string) bool {
	signer.Reset()
	_, _ = fmt.Fprintf(signer, "pass %x %q", raw[:stampBytes], client) // a hash cannot fail
	return hmac.Equal(signer.Sum(nil)[:passBytes], raw[len(raw)-passBytes:])
}

// isFirstVersion recognizes the cursors that had no version byte, and were whole words long.
func isFirstVersion(raw []byte) bool {
	return len(raw) >= 32 && len(raw)%4 == 0 && raw[0] != cursorVersion
}
