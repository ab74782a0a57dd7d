package baton

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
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
//	4 bytes each  any other holders that its tokens may rest on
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
	id        completionID
	model     [4]byte
	tag       wire.Tag
	tokens    int
	maxTokens int
	stages    int
	resumes   uint8
	digest    [sha256.Size]byte // of the request and the tokens

	// issued stands in for the present time until a new token, once resumes can count no further.
	// A chain of resumes would otherwise stay fresh for ever.
	issued time.Time

	client  string
	cluster uint64
	// pass is that of the cursors that begin with stamp. It changes once a second, and not with each token.
	stamp [stampBytes]byte
	pass  [passBytes]byte

	signer  hash.Hash
	scratch []byte
}

// receipt is what a cursor says of the time when it was issued.
type receipt struct {
	where  owner.Whereabouts
	cached int
	tier   Tier
	issued time.Time
	// signed means that it was issued with a secret that this gateway accepts, for the same MaxTokens.
	signed bool
}

// startingCursor returns the place where a request starts, and the receipt of the cursor that it brought.
func (g *Gateway) startingCursor(r *Request) (cursor, receipt, error) {
	c := cursor{id: newCompletionID(), maxTokens: r.MaxTokens, stages: g.spec.Stages, client: r.Client}
	if !r.Resumable && r.Cursor == "" {
		return c, receipt{}, nil
	}
	c.model, c.signer = g.modelInCursors(), hmac.New(sha256.New, g.config.CursorSecret)
	c.tag, c.cluster = tagOf(r, g.cursorModel), g.process.node.Incarnation()
	c.digest = sha256.Sum256(fmt.Appendf(nil, "%x %t %q", c.tag, r.IgnoreEndOfText, r.Format))
	if r.Cursor == "" {
		return c, receipt{}, nil
	}
	c.advance(r.Seen)
	brought, err := c.decode(r.Cursor)
	if err == nil && g.spec.Settings == "" && len(r.Seen) > 0 && brought.where.Build == 0 {
		err = fmt.Errorf("%w: an older version of baton issued it, whose build may have other weights", ErrOtherModel)
	}
	brought.signed = err == nil && slices.ContainsFunc(g.cursorSigners(), func(signer hash.Hash) bool { return c.signedBy(signer, r.Cursor) })
	if err == nil && !brought.signed && g.config.SignedResumesOnly {
		err = invalid("the cursor was not signed by this cluster for this limit on tokens, so the resume cannot be billed")
	}
	return c, brought, err
}

func (g *Gateway) modelInCursors() [4]byte {
	sum := sha256.Sum256([]byte(g.cursorModel))
	return [4]byte(sum[:])
}

// CheckCursor returns the error that [Gateway.Generate] would give for a request's cursor. A server
// can ask before it spends anything on the tokens seen.
func (g *Gateway) CheckCursor(request Request) (err error) {
	if request.Cursor != "" {
		_, _, err = g.startingCursor(&request)
	}
	return err
}

// cursorSigners returns a signer for each secret that the gateway accepts.
func (g *Gateway) cursorSigners() (signers []hash.Hash) {
	for _, secret := range [][]byte{g.config.CursorSecret, g.config.AcceptedCursorSecret} {
		if len(secret) > 0 {
			signers = append(signers, hmac.New(sha256.New, secret))
		}
	}
	return signers
}

// signedBy reports whether a signer signed a cursor that c has decoded.
func (c *cursor) signedBy(signer hash.Hash, text string) bool {
	raw, _ := base64.RawURLEncoding.DecodeString(text)
	size := len(raw) - checkBytes - signatureBytes
	theirs := *c
	theirs.signer = signer
	return hmac.Equal(theirs.seal(raw[:size:size])[:len(raw)-passBytes], raw[:len(raw)-passBytes])
}

// cursorModelOf names a model in cursors. It leaves out which fields the model declares, because a
// request's own are in its tag, and so a stream can go on at a version that takes more.
func cursorModelOf(spec model.Spec) string {
	spec.Fields, spec.StateFields = nil, nil
	return roster.Fingerprint(spec)
}

func tagOf(r *Request, fingerprint string) wire.Tag {
	bytes := fmt.Appendf(make([]byte, 0, 192+4*len(r.Prompt)), "%s %q %v\n", fingerprint, r.tenant(), r.Sampling)
	for _, token := range r.Prompt {
		bytes = binary.LittleEndian.AppendUint32(bytes, token)
	}
	sum := sha256.Sum256(bytes)
	return wire.Tag{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// completionTag tells the completion from others of the same request, so that only its own resumes take its state.
func (c *cursor) completionTag() wire.Tag { return wire.Tag(wire.Key(c.tag).Next(c.id[:])) }

func (c *cursor) advance(tokens []Token) {
	var link [sha256.Size + 4]byte
	for _, token := range tokens {
		copy(link[:], c.digest[:])
		binary.LittleEndian.PutUint32(link[sha256.Size:], token)
		c.digest = sha256.Sum256(link[:])
	}
	c.tokens += len(tokens)
	if len(tokens) > 0 {
		c.issued = time.Time{}
	}
}

func (c *cursor) encode(dst []byte, r receipt) []byte {
	raw := c.scratch[:0]
	raw = append(raw, cursorVersion)
	raw = append(append(raw, c.id[:]...), c.model[:]...)
	raw = binary.LittleEndian.AppendUint32(raw, uint32(cmp.Or(c.issued, r.issued).Unix()))
	raw = binary.LittleEndian.AppendUint32(raw, uint32(c.tokens))
	raw = binary.LittleEndian.AppendUint32(raw, r.packCached())
	raw = append(raw, c.resumes)
	raw = binary.LittleEndian.AppendUint64(raw, r.where.Generation)
	for _, holder := range r.where.Holders {
		raw = binary.LittleEndian.AppendUint32(raw, holder)
	}
	raw = appendMakers(raw, r.where, c.stages)
	if r.where.Build != 0 {
		raw = binary.LittleEndian.AppendUint32(raw, r.where.Build)
	}
	c.scratch = c.seal(raw)
	return base64.RawURLEncoding.AppendEncode(dst, c.scratch)
}

// seal appends the check and the signature to a cursor's fields.
func (c *cursor) seal(fields []byte) []byte {
	if stamp := [stampBytes]byte(fields); stamp != c.stamp {
		c.stamp, c.pass = stamp, passOf(c.signer, stamp, c.client, c.cluster)
	}
	size := len(fields)
	fields = append(fields, c.digest[:]...)
	if c.tokens == c.maxTokens {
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

// Issued reports whether the cluster recently gave a cursor to a client. It needs no more of the
// request, so a server can ask before it reads a body. [Gateway.Continues] has the last word.
func (g *Gateway) Issued(cursor, client string) bool {
	return g.hasRecentPass(cursor, func(signer hash.Hash, raw []byte) bool {
		pass := passOf(signer, [stampBytes]byte(raw), client, g.process.node.Incarnation())
		return hmac.Equal(pass[:], raw[len(raw)-passBytes:])
	})
}

// IssuedByOlderRelease is [Gateway.Issued] for the cursors that do not name their cluster. It only shows
// that a resume is worth passing on to [Gateway.GatewaysFor], which judge it.
func (g *Gateway) IssuedByOlderRelease(cursor, client string) bool {
	return g.hasRecentPass(cursor, func(signer hash.Hash, raw []byte) bool { return hasOlderPass(signer, raw, client) })
}

func (g *Gateway) hasRecentPass(cursor string, signed func(signer hash.Hash, raw []byte) bool) bool {
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(raw) < headBytes || time.Since(issuedAt(raw)).Abs() > resumeWindow {
		return false
	}
	return slices.ContainsFunc(g.cursorSigners(), func(signer hash.Hash) bool { return signed(signer, raw) })
}

// decode checks a client's cursor against c, which has advanced over the tokens seen, and takes its id.
func (c *cursor) decode(text string) (receipt, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	size := len(raw) - checkBytes - signatureBytes
	switch {
	case err == nil && isFirstVersion(raw):
		return receipt{}, fmt.Errorf("%w: an older version of baton issued it, and it does not name its model", ErrOtherModel)
	case err != nil || !isWellFormed(raw):
		return receipt{}, invalid("the cursor is malformed")
	case [4]byte(raw[13:]) != c.model:
		return receipt{}, fmt.Errorf("%w: the gateway that issued it has other model settings", ErrOtherModel)
	}
	number := func(at int) uint32 { return binary.LittleEndian.Uint32(raw[at:]) }
	if tokens := int(number(21)); tokens != c.tokens {
		return receipt{}, invalid("the cursor follows %d tokens, but %d were given as seen", tokens, c.tokens)
	}
	want := c.seal(raw[:size:size])
	if !hmac.Equal(want[:size+checkBytes], raw[:size+checkBytes]) {
		if hasOlderPass(c.signer, raw, c.client) {
			return receipt{}, fmt.Errorf("%w: an older version of baton issued it, which may read this request otherwise", ErrOtherModel)
		}
		return receipt{}, invalid("the cursor does not match this request, the tokens seen, or this gateway's tokenizer")
	}
	c.id, c.resumes = completionID(raw[1:]), min(raw[29], math.MaxUint8-1)+1
	if c.resumes == math.MaxUint8 {
		c.issued = issuedAt(raw)
	}
	cached, tier := unpackCached(number(25))
	return receipt{where: whereaboutsIn(raw, c.stages), issued: issuedAt(raw), cached: cached, tier: tier}, nil
}

func isWellFormed(raw []byte) bool {
	rest := len(raw) - headBytes - checkBytes - signatureBytes
	fits := rest >= 0 && rest <= 4*maxCursorWords
	return fits && rest%4 == 0 && raw[0] == cursorVersion
}

func whereaboutsIn(raw []byte, stages int) owner.Whereabouts {
	where := owner.Whereabouts{Generation: binary.LittleEndian.Uint64(raw[30:])}
	size := len(raw) - checkBytes - signatureBytes
	if (size-headBytes)%8 != 0 {
		size -= 4
		where.Build = binary.LittleEndian.Uint32(raw[size:])
	}
	for at := headBytes; at < size; at += 4 {
		where.Holders = append(where.Holders, binary.LittleEndian.Uint32(raw[at:]))
	}
	where.Holders, where.Makers = cutMakers(where.Holders, stages)
	return where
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
