package proxy

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/http/resume"
)

// keyedTime is how long the proxy remembers that the gateways ask for API keys.
const keyedTime = 10 * time.Second

// access keeps the proxy from opening a cluster that has no API keys. Its gateways serve only their
// own machine, and no web page, but to them every request of the proxy's looks local.
type access struct {
	gateways *resume.Pool
	origins  http.CrossOriginProtection
	keyedAt  atomic.Pointer[time.Time]
}

func (a *access) check(r *http.Request, via string) error {
	stranger := a.checkLocal(r)
	if stranger == nil {
		return nil
	}
	keyed, err := a.keyed(r.Context(), via)
	if keyed || err != nil {
		return err
	}
	return stranger
}

func (a *access) checkLocal(r *http.Request) error {
	const rule = "a gateway has no API keys, so the proxy "
	if peer, err := netip.ParseAddrPort(r.RemoteAddr); err == nil && !peer.Addr().IsLoopback() {
		return newError(http.StatusForbidden, "forbidden_host", rule+"serves only its own machine")
	}
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" && host != "" {
		return newError(http.StatusForbidden, "forbidden_host", rule+"answers only to localhost or an IP address, not to Host %.100q", r.Host)
	}
	if err := a.origins.Check(r); err != nil {
		return newError(http.StatusForbidden, "forbidden_origin", rule+"serves no other web page: %v", err)
	}
	return nil
}

// keyed reports whether every gateway turns away a request with no key.
func (a *access) keyed(ctx context.Context, via string) (bool, error) {
	if at := a.keyedAt.Load(); at != nil && time.Since(*at) < keyedTime {
		return true, nil
	}
	_, errs := a.gateways.AskAll(ctx, resume.Request{Method: http.MethodGet, Path: modelsPath, Header: http.Header{"Via": {via}}})
	switch {
	case slices.Contains(errs, nil):
		return false, nil
	case !slices.ContainsFunc(errs, isUnauthorized):
		return false, errs[0]
	}
	a.keyedAt.Store(new(time.Now()))
	return true, nil
}

func isUnauthorized(err error) bool {
	reply, ok := errors.AsType[*resume.Reply](err)
	return ok && reply.Status == http.StatusUnauthorized
}

// markStranger makes a gateway with no API keys refuse the request, as it would a web page's.
// Such a gateway may have been away when the proxy last asked.
func markStranger(header http.Header) { header.Set("Sec-Fetch-Site", "cross-site") }
