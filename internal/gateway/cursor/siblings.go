package cursor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// The choices of a request are admitted together, but each is a completion of its own, and a proxy may send it to
// any gateway. So the gateway that accepts the first signs a pass, with which no load refuses the others.

// passLife lets a sibling be read and tokenized, and tried at a second gateway.
const passLife = 15 * time.Second

// SiblingPass is what a gateway has admitted beside a request's first choice.
type SiblingPass struct {
	First ID
	// Count is how many siblings, and Prompt and MaxTokens the size of each.
	Count, Prompt, MaxTokens uint32
	// Issued is a Unix time.
	Issued uint32
}

// SignPass returns a pass as text, for one client.
func (is *Issuer) SignPass(pass SiblingPass, client string) string {
	raw, _ := binary.Append(nil, binary.LittleEndian, pass) // its fields have fixed sizes
	signer := hmac.New(sha256.New, fmt.Appendf(nil, "%x %x", is.Secret, is.Salt()))
	_, _ = fmt.Fprintf(signer, "siblings %x %q", raw, client) // a hash cannot fail
	return base64.RawURLEncoding.EncodeToString(signer.Sum(raw))
}

// ReadPass returns the zero pass unless the cluster has recently given the text to the client.
func (is *Issuer) ReadPass(text, client string) (pass SiblingPass) {
	raw, _ := base64.RawURLEncoding.DecodeString(text) // the signature decides
	if _, err := binary.Decode(raw, binary.LittleEndian, &pass); err != nil ||
		!hmac.Equal([]byte(text), []byte(is.SignPass(pass, client))) || !is.isRecent(time.Unix(int64(pass.Issued), 0), passLife) {
		return SiblingPass{}
	}
	return pass
}

// Honours reports whether a pass is for a request of some size, and has a sibling left at this gateway.
func (l *Ledger) Honours(pass SiblingPass, prompt, maxTokens int, now clock.Time) bool {
	if int(pass.Prompt) != prompt || int(pass.MaxTokens) != maxTokens {
		return false
	}
	l.siblings.age(now)
	return uint32(l.siblings.at(&Place{ID: pass.First}).starts) < pass.Count && l.siblings.hasRoom()
}

// AddSibling counts one that was accepted by a pass.
func (l *Ledger) AddSibling(pass SiblingPass) { l.siblings.add(&Place{ID: pass.First}) }
