// Package key is a cluster's one secret. Every credential that its processes show each other is
// derived from it, so there are no certificates to issue or renew.
//
// A key file holds 64 hexadecimal digits. Whoever can read it is a member of the cluster. While
// the key is being changed, the word "accept" and a second key follow: a process shows credentials
// from the first, and takes those from either.
package key

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"fernhollow.example/baton/internal/base/textfile"
)

const (
	secretBytes  = 32
	maxFileBytes = 4 << 10
	acceptWord   = "accept"
)

// Advice ends the message of each refusal for a different key.
const Advice = "check --key; while the key is being changed, every process must finish a step before any starts the next"

// Key is a cluster's secret. It is safe for concurrent use.
type Key struct {
	secret   *[secretBytes]byte // behind a pointer, so that printing a Key shows only an address
	accepted *Key
}

// Generate returns a new random key.
func Generate() *Key {
	k := &Key{secret: new([secretBytes]byte)}
	_, _ = rand.Read(k.secret[:]) // documented never to fail
	return k
}

// Load reads a key file. It ignores white space and a byte order mark.
func Load(path string) (*Key, error) {
	text, err := textfile.Read(path, maxFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read key: %w; `baton keygen` makes one", err)
	}
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	k, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a key: %w; want the %d hexadecimal digits that `baton keygen` writes, "+
			"and at most one more key, after the word %q", path, err, 2*secretBytes, acceptWord)
	}
	return k, nil
}

// parse never quotes the text in an error, because it may be most of a secret.
func parse(text string) (*Key, error) {
	first, second, both := strings.Cut(strings.ToLower(text), acceptWord)
	if !both {
		return parseOne(first)
	}
	k, err := parseOne(first)
	if err != nil {
		return nil, fmt.Errorf("before %q, %w", acceptWord, err)
	}
	if strings.Contains(second, acceptWord) {
		return nil, fmt.Errorf("it has %q twice", acceptWord)
	}
	k.accepted, err = parseOne(second)
	if err != nil {
		return nil, fmt.Errorf("after %q, %w", acceptWord, err)
	}
	if *k.accepted.secret == *k.secret {
		return nil, errors.New("it has the same key twice")
	}
	return k, nil
}

func parseOne(text string) (*Key, error) {
	digits := strings.Join(strings.Fields(text), "")
	secret, err := hex.DecodeString(digits)
	switch {
	case digits == "":
		return nil, errors.New("it is empty")
	case errors.As(err, new(hex.InvalidByteError)):
		return nil, fmt.Errorf("something else stands after %d digits", len(digits)-len(strings.TrimLeft(digits, "0123456789abcdef")))
	case len(digits) != 2*secretBytes:
		return nil, fmt.Errorf("it has %d digits", len(digits))
	}
	return &Key{secret: (*[secretBytes]byte)(secret)}, nil
}

// Save writes the key to a new file that only its owner can read. It never overwrites a file.
func (k *Key) Save(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	text := fmt.Sprintf("%x\n", k.secret[:])
	if k.accepted != nil {
		text += fmt.Sprintf("%s %x\n", acceptWord, k.accepted.secret[:])
	}
	_, err = file.WriteString(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("save key: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Accepted returns the key that follows "accept" in the key's file, or nil.
func (k *Key) Accepted() *Key { return k.accepted }

// All returns each key whose credentials are taken, by itself: the one in use comes first.
func (k *Key) All() []*Key {
	if k.accepted == nil {
		return []*Key{k}
	}
	return []*Key{{secret: k.secret}, k.accepted}
}

// Derive returns a 32-byte secret for one purpose, from the key in use. It reveals nothing of the
// key, or of the secret for any other purpose.
func (k *Key) Derive(purpose string) []byte {
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}
