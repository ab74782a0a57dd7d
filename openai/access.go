package openai

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/bearer"
)

var errUnknownKey = newError(http.StatusUnauthorized, "invalid_api_key", "the API key is not one of this gateway's")

// access decides who may use the server.
type access struct {
	// earlier are the accounts from before the last change.
	accounts, earlier atomic.Pointer[accounts]
	// anonymous is everyone, when there are no keys.
	anonymous *account
	// revoked is shared by all the keys that have been taken out, and may only finish what they began.
	revoked *tally
	// issued is [baton.Gateway.Issued], for this release or the last.
	issued  func(cursor, client string) bool
	origins *http.CrossOriginProtection
}

func newAccess(secrets []string, issued func(cursor, client string) bool) *access {
	a := &access{
		anonymous: &account{name: "anonymous", weight: 1, alone: true, tally: newTally(), counters: new(counters)},
		revoked:   newTally(),
		issued:    issued,
		origins:   http.NewCrossOriginProtection(),
	}
	a.accounts.Store(new(accounts))
	var keys []Key
	for _, secret := range secrets {
		keys = append(keys, Key{Secret: secret})
	}
	if len(keys) > 0 {
		a.set(keys)
	}
	return a
}

// keyless reports whether there have never been keys. Removing the last one does not open the server.
func (a *access) keyless() bool { return *a.accounts.Load() == nil }

// identify returns the account of the request's API key.
func (a *access) identify(r *http.Request) (*account, error) {
	if a.keyless() {
		return a.anonymous, nil
	}
	secret := bearer.Token(r.Header)
	if secret == "" {
		return nil, newError(http.StatusUnauthorized, "invalid_api_key", "no API key was given; send the header Authorization: Bearer KEY")
	}
	digest := Key{Secret: secret}.digest()
	if found := (*a.accounts.Load())[digest]; found != nil {
		return found, nil
	}
	// The cursor is the proof that the key was once good, so this works at a gateway that never knew it.
	// The cursor also has the tier, which no resume can raise.
	former := newAccount(Key{Secret: secret, Tier: baton.Priority}, a.revoked)
	if !a.issued(r.Header.Get(cursorHeader), former.client) {
		return nil, errUnknownKey
	}
	former.revoked, former.unknown = true, true
	if known := (*a.earlier.Load())[digest]; known != nil {
		former.name, former.weight, former.counters, former.unknown = known.name, known.weight, known.counters, false
	}
	return former, nil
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

// checkAPIBrowser also refuses another site's GETs, which is how a proxy marks those of strangers.
func (a *access) checkAPIBrowser(r *http.Request) error {
	if a.keyless() && r.Header.Get("Sec-Fetch-Site") == "cross-site" {
		return newError(http.StatusForbidden, "forbidden_origin", "a gateway without API keys serves no other web page or machine")
	}
	return a.checkBrowser(r)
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
