package cursor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// ErrOtherModel is for a cursor that another version of the model issued.
var ErrOtherModel = errors.New("the cursor is not of this gateway's model")

// Issuer gives and checks a gateway's cursors.
type Issuer struct {
	// Model is from [ModelOf].
	Model  string
	Stages int
	// NamesBuild is set if the model has no Settings.
	NamesBuild bool
	// Secret signs, and AcceptedSecret is taken too. Either may be empty.
	Secret, AcceptedSecret []byte
	SignedOnly             bool
	// Cluster returns the directory's incarnation.
	Cluster func() uint64
	// Clocks are the other gateways' wall clocks. It may be nil.
	Clocks *wallclocks.Set

	salt atomic.Uint64
}

// isRecent reports whether a date is within a span of the present, by this gateway's wall clock or another's.
func (is *Issuer) isRecent(date time.Time, span time.Duration) bool {
	return time.Since(date).Abs() <= span || is.Clocks != nil && is.Clocks.Near(date, span, clock.Now())
}

// Request is the part of a baton.Request that a cursor vouches for.
type Request struct {
	Prompt, Seen                           []model.Token
	MaxTokens                              int
	Sampling                               model.Sampling
	IgnoreEndOfText, Resumable             bool
	Client, Tenant, Format, Cursor, Ticket string
}

// Start returns the place where a request starts, and the receipt of the cursor that it brought.
func (is *Issuer) Start(r *Request) (Place, Receipt, error) {
	c := Place{ID: NewID(), maxTokens: r.MaxTokens, stages: is.Stages, client: r.Client}
	if !r.Resumable && r.Cursor == "" {
		return c, Receipt{}, nil
	}
	c.model, c.signer = is.modelInCursors(), hmac.New(sha256.New, is.Secret)
	c.tag, c.cluster = tagOf(r, is.Model), is.Cluster()
	c.digest = sha256.Sum256(fmt.Appendf(nil, "%x %t %q", c.tag, r.IgnoreEndOfText, r.Format))
	if r.Cursor == "" {
		if id, ok := is.idFor(r, &c); ok {
			c.ID, c.ticketed = id, true
		}
		return c, Receipt{}, nil
	}
	c.Advance(r.Seen)
	brought, err := c.decode(r.Cursor)
	if err == nil && is.NamesBuild && len(r.Seen) > 0 && brought.Where.Build == 0 {
		err = fmt.Errorf("%w: an older version of baton issued it, whose build may have other weights", ErrOtherModel)
	}
	brought.Signed = err == nil && slices.ContainsFunc(is.signers(), func(signer hash.Hash) bool { return c.signedBy(signer, r.Cursor) })
	if !brought.Signed { // or any client could have the gateway dial the whole fleet
		brought.Where.Scope.Reach = min(brought.Where.Scope.Reach, 1)
	}
	if err == nil && !brought.Signed && is.SignedOnly {
		err = errors.New("the cursor was not signed by this cluster for this limit on tokens, so the resume cannot be billed")
	}
	brought.Expired = !is.isRecent(brought.Issued, brought.window())
	if is.SignedOnly && brought.Expired {
		c.issued = brought.Issued
	}
	return c, brought, err
}

func (is *Issuer) modelInCursors() [4]byte {
	sum := sha256.Sum256([]byte(is.Model))
	return [4]byte(sum[:])
}

// signers returns a signer for each secret that the gateway accepts.
func (is *Issuer) signers() (signers []hash.Hash) {
	for _, secret := range [][]byte{is.Secret, is.AcceptedSecret} {
		if len(secret) > 0 {
			signers = append(signers, hmac.New(sha256.New, secret))
		}
	}
	return signers
}

// ModelOf names a model in cursors. It leaves out which fields the model declares, because a
// request's own are in its tag, and so a stream can go on at a version that takes more.
func ModelOf(spec model.Spec) string {
	spec.Fields, spec.StateFields = nil, nil
	return roster.Fingerprint(spec)
}

func tagOf(r *Request, fingerprint string) wire.Tag {
	return wire.Tag(wire.KeyOf(fmt.Appendf(nil, "%s %q %v\n", fingerprint, r.Tenant, r.Sampling), wire.BytesOf(r.Prompt)))
}

// Issued reports whether the cluster recently gave a cursor to a client.
func (is *Issuer) Issued(text, client string) bool {
	return is.hasRecentPass(text, func(signer hash.Hash, raw []byte) bool {
		pass := passOf(signer, [stampBytes]byte(raw), client, is.Cluster())
		return hmac.Equal(pass[:], raw[len(raw)-passBytes:])
	})
}

// IssuedByOlderRelease is Issued for the cursors that do not name their cluster.
func (is *Issuer) IssuedByOlderRelease(text, client string) bool {
	return is.hasRecentPass(text, func(signer hash.Hash, raw []byte) bool { return hasOlderPass(signer, raw, client) })
}

func (is *Issuer) hasRecentPass(text string, signed func(signer hash.Hash, raw []byte) bool) bool {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) < headBytes || !is.isRecent(issuedAt(raw), Window) {
		return false
	}
	return slices.ContainsFunc(is.signers(), func(signer hash.Hash) bool { return signed(signer, raw) })
}

// Origin is what a cursor shows of where it came from, without its request.
type Origin struct {
	Holders []uint32
	// OlderPass means that it has this cluster's secret, but does not name the cluster.
	OtherModel, OlderPass bool
}

// OriginOf returns false if a cursor is malformed.
func (is *Issuer) OriginOf(text, client string) (Origin, bool) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || !isWellFormed(raw) {
		return Origin{}, false
	}
	where, _ := whereaboutsIn(raw, is.Stages)
	return Origin{
		Holders: where.Holders, OtherModel: [4]byte(raw[13:]) != is.modelInCursors(),
		OlderPass: hasOlderPass(hmac.New(sha256.New, is.Secret), raw, client),
	}, true
}
