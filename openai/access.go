package openai

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"fernhollow.example/baton/internal/base/textfile"
)

const maxKeyFileBytes = 1 << 20

// bearerToken is RFC 6750's syntax. It leaves out quotes, commas and NAME=value, so that a file in
// another format is refused and not taken for keys that nobody has.
var bearerToken = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// LoadAPIKeys reads a file with one key to a line. Blank lines and lines that begin with # are
// skipped. A file with no key is an error, and errors never quote the file.
func LoadAPIKeys(path string) ([]string, error) {
	text, err := textfile.Read(path, maxKeyFileBytes)
	if err != nil {
		return nil, fmt.Errorf("API keys: %w", err)
	}
	var keys []string
	for i, line := range lineEnd.Split(text, -1) {
		switch line = strings.TrimSpace(line); {
		case line == "" || line[0] == '#':
		case bearerToken.MatchString(line):
			keys = append(keys, line)
		default:
			return nil, fmt.Errorf("API keys: line %d of %s must be one key, of letters, digits and -._~+/, with no spaces or quotes", i+1, path)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("API keys: %s has no key; write one to a line", path)
	}
	return keys, nil
}

// access decides who may use the server.
type access struct {
	digests [][sha256.Size]byte
	origins *http.CrossOriginProtection
}

func newAccess(keys []string) *access {
	a := &access{origins: http.NewCrossOriginProtection()}
	for _, key := range keys {
		a.digests = append(a.digests, sha256.Sum256([]byte(key)))
	}
	return a
}

func (a *access) keyless() bool { return len(a.digests) == 0 }

// identify returns a name for the request's API key that is the same at every gateway.
func (a *access) identify(r *http.Request) (string, error) {
	if a.keyless() {
		return "", nil
	}
	scheme, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if key = strings.TrimSpace(key); key == "" || !strings.EqualFold(scheme, "Bearer") {
		return "", newError(http.StatusUnauthorized, "invalid_api_key", "no API key was given; send the header Authorization: Bearer KEY")
	}
	digest, matches := sha256.Sum256([]byte(key)), 0
	for i := range a.digests {
		matches |= subtle.ConstantTimeCompare(digest[:], a.digests[i][:])
	}
	if matches == 0 {
		return "", newError(http.StatusUnauthorized, "invalid_api_key", "the API key is not one of this gateway's")
	}
	return hex.EncodeToString(digest[:]), nil
}

// checkBrowser keeps other web pages away from a server that has only loopback to protect it.
// A page can post to loopback directly, or point its own DNS name there and so become same-origin.
func (a *access) checkBrowser(r *http.Request) error {
	if !a.keyless() {
		return nil
	}
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" && host != "" {
		return newError(http.StatusForbidden, "forbidden_host",
			"a gateway without API keys answers only to localhost or an IP address, not to Host %.100q", r.Host)
	}
	if err := a.origins.Check(r); err != nil {
		return newError(http.StatusForbidden, "forbidden_origin", "a gateway without API keys serves no other web page: %v", err)
	}
	return nil
}

// local reports whether only this machine can reach an address.
func local(address net.Addr) bool {
	switch address := address.(type) {
	case *net.TCPAddr:
		return address.IP.IsLoopback()
	case *net.UnixAddr:
		return true
	}
	return false
}
