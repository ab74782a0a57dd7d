package baton

import (
	"context"
	"net"
	"net/http"
	"net/url"

	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/sys/hosts"
	"fernhollow.example/baton/transport"
)

// This file carries a resume to another gateway. It has an API key and a prompt, so it must travel as privately as
// the links do. If the other gateway's URL is less private, or holds only on its own machine, it goes through a
// tunnel to that gateway's node.

const (
	// tunnelScheme takes the place of http in such a URL, so that no ordinary client can send to it.
	tunnelScheme = "baton"
	// tunnelProtocol is the first whose gateways take tunnels.
	tunnelProtocol = 5
)

// OtherGateway is a gateway of another version of the same model. Send requests to it with its RoundTrip.
type OtherGateway struct {
	// URL is its [GatewayConfig.URL]. The scheme is "baton" if it is reached over the cluster's transport.
	URL          string
	ModelVersion string

	from     *Gateway
	address  string
	instance uint64
}

// RoundTrip implements [http.RoundTripper]. It keeps no connection, since each counts against
// the other gateway's limit only while its request does.
func (o OtherGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	carrier := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	asked := r.Context() // a Transport would go on dialing after the request has ended
	carrier.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		return hosts.Dialer{}.DialContext(asked, network, address)
	}
	if r.URL.Scheme == tunnelScheme {
		r = r.Clone(asked)
		r.URL.Scheme = "http"
		carrier.DialContext = func(context.Context, string, string) (net.Conn, error) {
			return node.Tunnel(asked, o.from.process.Config.Transport, o.address, o.instance)
		}
	}
	return carrier.RoundTrip(r)
}

// AcceptRelays lets other gateways reach this one's HTTP server over the cluster's transport.
// dial connects to that server from within the process.
func (g *Gateway) AcceptRelays(dial func() (net.Conn, error)) { g.process.Node.AcceptTunnels(dial) }

// wayTo reports false if no way to a gateway is private enough.
func (g *Gateway) wayTo(other foreigner) (OtherGateway, bool) {
	way := OtherGateway{URL: other.url, ModelVersion: other.model, from: g, address: other.address, instance: other.instance}
	to, err := url.Parse(other.url)
	if other.url == "" || err != nil {
		return way, false
	}
	if g.isDirect(other.url, other) {
		return way, true
	}
	to.Scheme = tunnelScheme
	way.URL = to.String()
	return way, other.protocol >= tunnelProtocol
}

// isDirect reports whether a URL of this gateway or another leads from one to the other, as privately as the links.
func (g *Gateway) isDirect(address string, other foreigner) bool {
	to, err := url.Parse(address)
	if err != nil || g.process.Node.Misleads(to.Hostname(), other.address) {
		return false
	}
	if links, ok := g.process.Config.Transport.(transport.Cleartext); ok && links.Cleartext() {
		return true
	}
	return to.Scheme != "http" || to.Hostname() == "localhost" || net.ParseIP(to.Hostname()).IsLoopback()
}

// URL is [GatewayConfig.URL].
func (g *Gateway) URL() string { return g.config.URL }
