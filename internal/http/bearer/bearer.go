// Package bearer reads a request's API key, in the same way for the gateway and the proxy.
package bearer

import (
	"net/http"
	"strings"
)

// Token returns what follows "Bearer" in the Authorization header, or "".
func Token(header http.Header) string {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
