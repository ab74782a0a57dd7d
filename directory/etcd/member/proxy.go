package member

import (
	"cmp"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
)

var environment sync.Mutex

// bypassProxy keeps Raft's connections away from HTTP_PROXY and HTTPS_PROXY. etcd has no setting for
// that, so the peers' addresses are added to NO_PROXY, which changes no other request.
func bypassProxy(cfg Config, log *slog.Logger) {
	environment.Lock()
	defer environment.Unlock()
	proxy := cmp.Or(os.Getenv("HTTP_PROXY"), os.Getenv("http_proxy"), os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))
	if proxy == "" {
		return
	}
	// Versions of Go differ in which spelling wins.
	for name, other := range map[string]string{"NO_PROXY": os.Getenv("no_proxy"), "no_proxy": os.Getenv("NO_PROXY")} {
		hosts := append(slices.Sorted(maps.Values(cfg.Peers)), cmp.Or(os.Getenv(name), other))
		_ = os.Setenv(name, strings.Join(hosts, ",")) // the check below notices a failure
	}

	// Go reads the variables once, so a program that has made a request already keeps the old ones.
	for name, address := range cfg.peerURLs() {
		target, err := url.Parse(address)
		if err != nil {
			continue // etcd reports it
		}
		if through, _ := http.ProxyFromEnvironment(&http.Request{URL: target}); through != nil {
			log.Error("another member can only be called through the HTTP proxy; add it to NO_PROXY", "member", name, "address", target.Host)
		}
	}
}
