// Package key is a cluster's one secret. Every credential that its processes show each other is
// derived from it, so there are no certificates to issue or renew.
//
// A key file holds 64 hexadecimal digits. Whoever can read it is a member of the cluster.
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
)

// Key is a cluster's secret. It is safe for concurrent use.
type Key struct {
	secret *[secretBytes]byte // behind a pointer, so that printing a Key shows only an address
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
		return nil, fmt.Errorf("%s is not a key: %w; want the %d hexadecimal digits that `baton keygen` writes",
			path, err, 2*secretBytes)
	}
	return k, nil
}

// parse never quotes the text in an error, because it may be most of a secret.
func parse(text string) (*Key, error) {
	digits := strings.Join(strings.Fields(text), "")
	secret, err := hex.DecodeString(digits)
	switch {
	case digits == "":
		return nil, errors.New("it is empty")
	case errors.As(err, new(hex.InvalidByteError)):
		return nil, fmt.Errorf("something else stands after %d digits", len(digits)-len(strings.TrimLeft(digits, "0123456789abcdefABCDEF")))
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
	_, err = fmt.Fprintf(file, "%x\n", k.secret[:])
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("save key: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Derive returns a 32-byte secret for one purpose. It reveals nothing of the key, or of the
// secret for any other purpose.
func (k *Key) Derive(purpose string) []byte {
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}
