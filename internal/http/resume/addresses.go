package resume

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/sys/hosts"
)

const (
	lookUpGap     = 2 * time.Second
	lookUpTimeout = hosts.LookUpTimeout
	// maxAddresses bounds the gateways that one name stands for.
	maxAddresses = 256
	maxIdleConns = 1024
)

// target is one of the URLs that the user gave.
type target struct {
	base string // with no /v1
	url  *url.URL
}

func parseTarget(address string) (target, error) {
	// OpenAI's SDKs take the base URL with /v1, so people paste it that way.
	base := strings.TrimSuffix(strings.TrimRight(address, "/"), "/v1")
	u, err := url.Parse(base)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(base, "?#,") {
		return target{}, fmt.Errorf("gateway URL %q is not like http://host:port", address)
	}
	return target{base, u}, nil
}

// isName reports whether we would look the host up ourselves, which an HTTP proxy does for us.
func (t target) isName() bool {
	_, err := netip.ParseAddr(t.url.Hostname())
	return err != nil && !t.isProxied()
}

func (t target) isProxied() bool {
	via, _ := http.ProxyFromEnvironment(&http.Request{URL: t.url})
	return via != nil
}

// directAddress returns where plain HTTP to the target is dialled, as for [target.newClient].
// It is the zero value if that is not known, or if TLS or an HTTP proxy lies between.
func (t target) directAddress(ip string) (address netip.AddrPort) {
	if t.url.Scheme == "http" && !t.isProxied() {
		address, _ = netip.ParseAddrPort(net.JoinHostPort(cmp.Or(ip, t.url.Hostname()), cmp.Or(t.url.Port(), "80")))
	}
	return address
}

// newClient returns a client that reaches the target at ip, or wherever its URL says if ip is "".
// The URL's name stays in the Host header and in the check of a certificate.
func (t target) newClient(ip string, m *machine) *http.Client {
	dialer := hosts.Dialer{Dialer: net.Dialer{KeepAlive: -1}} // the watch notices sooner, and this saves four system calls of each resume
	return &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if host, port, _ := net.SplitHostPort(address); ip != "" && host == t.url.Hostname() {
				address = net.JoinHostPort(ip, port)
			}
			ctx, cancel := context.WithTimeout(ctx, idleTime) // net/http lets a dial outlive its request
			defer cancel()
			began := time.Now()
			conn, err := dialer.DialContext(ctx, network, address)
			if err == nil {
				m.noteConnection(conn.RemoteAddr().String(), time.Since(began))
			}
			return conn, err
		},
		TLSHandshakeTimeout: idleTime,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     idleTime,
		DisableCompression:  true,
	}}
}

// followName keeps one gateway for each address of a name. A failed look-up changes nothing.
func (w *watch) followName(t target) {
	for w.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(w.ctx, lookUpTimeout)
		ips, err := w.config.LookUp(ctx, t.url.Hostname())
		cancel()
		if err == nil && len(ips) > 0 {
			slices.Sort(ips)
			w.setAddresses(t, ips[:min(len(ips), maxAddresses)])
		}
		sleep(w.ctx, lookUpGap, nil)
	}
}

// setAddresses adds gateways, and retires those that are gone. A retired one keeps its streams.
func (w *watch) setAddresses(t target, ips []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := map[string]bool{}
	for _, g := range w.gateways {
		if g.target == t {
			known[g.ip] = true
			g.retired = !slices.Contains(ips, g.ip)
		}
	}
	for _, ip := range ips {
		if !known[ip] {
			w.add(t, ip)
		}
	}
}

// sleep returns after a pause, or sooner if ctx ends or wake is closed.
func sleep(ctx context.Context, pause time.Duration, wake <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(pause):
	}
}
