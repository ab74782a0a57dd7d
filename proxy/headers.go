package proxy

import (
	"net/http"
	"strings"
)

// ownHeaders are about one connection or one encoding of a body, or were checked by the proxy and
// would mislead a gateway, which sees another Host.
var ownHeaders = []string{
	"Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Proxy-Connection", "Te", "Trailer",
	"Transfer-Encoding", "Upgrade", "Expect", "Accept-Encoding", "Content-Length", "Origin", "Sec-Fetch-Site",
}

// endToEnd returns a copy of the headers that pass through the proxy, in either direction.
func endToEnd(header http.Header) http.Header {
	passed := header.Clone()
	for _, list := range header["Connection"] {
		for name := range strings.SplitSeq(list, ",") {
			passed.Del(strings.TrimSpace(name))
		}
	}
	for _, name := range ownHeaders {
		delete(passed, name)
	}
	return passed
}
