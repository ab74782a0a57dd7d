package member

import (
	"log/slog"
	"net/url"
	"testing"

	"golang.org/x/net/http/httpproxy"
)

func TestOnlyThePeersBypassAProxy(t *testing.T) {
	t.Setenv("HTTP_PROXY", "http://127.0.0.1:1")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "kept.example")
	bypassProxy(Config{Peers: map[string]string{"a": "a.example:2380", "b": "[2001:db8::1]:2380"}}, slog.New(slog.DiscardHandler))
	proxyFor := httpproxy.FromEnvironment().ProxyFunc()
	for host, direct := range map[string]bool{
		"a.example:2380": true, "[2001:db8::1]:2380": true, "kept.example": true, "a.example": false, "other.example:2380": false,
	} {
		if through, err := proxyFor(&url.URL{Scheme: "http", Host: host}); err != nil || (through == nil) != direct {
			t.Errorf("%s goes through %v, %v", host, through, err)
		}
	}
}
