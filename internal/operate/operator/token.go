package operator

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"fernhollow.example/baton/internal/base/textfile"
	"fernhollow.example/baton/internal/sys/wholefile"
	"fernhollow.example/baton/key"
)

// Token is the secret that shows a caller to be an operator. The empty one admits nobody.
type Token string

const maxFileBytes = 4 << 10

// wellFormed admits what needs no escaping in a header or a URL, and is too long to guess.
var wellFormed = regexp.MustCompile(`^[A-Za-z0-9._~-]{20,200}$`)

// DeriveToken returns the token that goes with a cluster's key. It reveals nothing of the key.
func DeriveToken(k *key.Key) Token { return Token(hex.EncodeToString(k.Derive("operator token")[:16])) }

// LoadToken reads a token from a file. Its errors never quote the file.
func LoadToken(path string) (Token, error) {
	text, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return "", fmt.Errorf("operator token: %w", err)
	}
	token := strings.TrimSpace(text)
	if !wellFormed.MatchString(token) {
		return "", fmt.Errorf("operator token: %s must hold one word of 20 to 200 letters, digits and -._~", path)
	}
	return Token(token), nil
}

// EnsureToken writes a random token that only this user can read, unless the file has something.
// A power cut can have left it empty.
func EnsureToken(path string) error {
	info, err := os.Stat(path)
	if empty := err == nil && info.Size() == 0; !empty && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return wholefile.Replace(path, path+"."+rand.Text(), []byte(rand.Text()+"\n"))
}
