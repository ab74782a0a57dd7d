package openai

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/http/mux"
)

// unmarkedProxy matches the Via of a baton proxy that does not say that it keeps a reply's details.
var unmarkedProxy = regexp.MustCompile(`\bbaton-[A-Z2-7]{26}\s*(,|$)`)

var errOldProxy = newError(http.StatusBadRequest, "proxy_too_old",
	"this request came through an older baton proxy, which may drop tool calls, reasoning and log-probabilities; upgrade the proxy")

// mayLoseDetails reports whether a new request may be from a proxy that puts a stream together into a
// whole reply, and keeps only its text. A resume is spared, since refusing it would end accepted work.
func (c *completion) mayLoseDetails(r *http.Request) bool {
	return c.reader != nil && c.Cursor == "" && c.usage && slices.ContainsFunc(r.Header["Via"], unmarkedProxy.MatchString)
}

// isProxysOwn reports whether a proxy asks for a shared connection, or whether API keys are needed. No client sees the answer.
func isProxysOwn(r *http.Request) bool {
	probes := r.URL.Path == "/v1/models" && r.Header.Get("Authorization") == "" && strings.Contains(r.Header.Get("Via"), " baton-")
	return probes || r.URL.Path == mux.Path
}
