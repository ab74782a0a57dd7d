package cli

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/operate/operator"
)

// maxMetricsConnections keeps a node's descriptors and memory for its work. Past it, the oldest makes room.
const maxMetricsConnections = 64

// metricsPort is where a stage or a directory member serves metrics, profiles and probes.
// The nil port, which stands for no --metrics, does nothing.
type metricsPort struct {
	access  operator.Config
	handler atomic.Pointer[http.Handler]
	server  *http.Server
	address net.Addr
}

// openMetricsPort starts serving at once, so that a node that takes long to start is alive but not
// ready. It returns nil if the address is empty.
func openMetricsPort(address string, access operator.Config, logger *slog.Logger) (*metricsPort, error) {
	if address == "" {
		return nil, nil
	}
	if err := checkExposure("metrics", address, "key", string(access.Token)); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	bound, _ := listener.Addr().(*net.TCPAddr)
	access.OpenMetrics = bound.IP.IsLoopback()
	p := &metricsPort{access: access, address: bound}
	starting := errors.New("the node is starting")
	noMetrics := func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, starting.Error(), http.StatusServiceUnavailable)
	}
	p.show(http.HandlerFunc(noMetrics), operator.Probes{Ready: func() error { return starting }})

	p.server = operator.NewServer(p.access, logger)
	p.server.Handler = p
	connlimit.Guard(p.server)
	logger.Info("serving metrics, profiles and probes", "url", "http://"+p.address.String())
	go p.server.Serve(connlimit.New(maxMetricsConnections, logger).Listen(listener)) //nolint:errcheck // it ends when closed
	return p, nil
}

// show gives the port the metrics and the probes of the node, once that has started.
func (p *metricsPort) show(metrics http.Handler, probes operator.Probes) {
	if p == nil {
		return
	}
	access := p.access
	access.Metrics, access.Probes = metrics, &probes
	handler := operator.Handler(access)
	p.handler.Store(&handler)
}

func (p *metricsPort) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	(*p.handler.Load()).ServeHTTP(w, r)
}

func (p *metricsPort) close() {
	if p != nil {
		_ = p.server.Close() // the process is ending
	}
}
