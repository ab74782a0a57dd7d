package proxy_test

import (
	"testing"

	"fernhollow.example/baton/proxy"
)

func TestAProxyDoesNotKeepTheCallersShares(t *testing.T) {
	shares := map[string]float64{"3f9a1c0e5b7d2468": 0.5}
	server, err := proxy.NewServer(proxy.Config{URLs: []string{"http://127.0.0.1:1"}, Shares: shares})
	if err != nil {
		t.Fatal(err)
	}
	if clear(shares); len(server.Stats().UnservedShares) != 1 {
		t.Error("the caller's change reached the proxy")
	}
}
