package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"time"

	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/proxy"
)

// Four threads get a crowd of resumes out sooner than two. More only add CPU to every token.
var proxyRuntime = tuning.Settings{Threads: min(4, runtime.GOMAXPROCS(0))}

type proxyCommand struct {
	URLs         []string       `arg:"" name:"url" help:"The gateways, or a load balancer in front of them. Each address of a name counts as a gateway."`
	HTTP         string         `default:"127.0.0.1:8000" help:"Where the application connects. Other machines are served only if the gateways have API keys."`
	Patience     time.Duration  `default:"30s" help:"How long an accepted request waits while no gateway can serve it. Longer rides out longer outages, and reports a lasting one later."`
	DrainTimeout time.Duration  `default:"15m" help:"How long running requests may take after SIGTERM. What is left then fails."`
	Share        []versionShare `placeholder:"VERSION=N%" help:"The part of a model's conversations that one of its versions takes, such as 3f9a1c0e5b7d2468=10%. The other versions take the rest. \"baton status\" shows the versions."`
	Metrics      string         `placeholder:"HOST:PORT" help:"Where to serve metrics and profiles. Beyond loopback it needs --operator-token or --key."`

	tokenFlag
	keyFlag
	logFlags
}

func (c *proxyCommand) Validate() error {
	_, err := sharesByVersion(c.Share)
	if c.Metrics != "" {
		err = cmp.Or(err, checkAddress("metrics", c.Metrics))
	}
	return cmp.Or(
		err,
		checkAddress("http", c.HTTP),
		within("patience", c.Patience, time.Second, 24*time.Hour),
		within("drain-timeout", c.DrainTimeout, time.Millisecond, 24*time.Hour),
	)
}

// serveMetrics reads a secret only if there is a port to guard with it.
func (c *proxyCommand) serveMetrics(server *proxy.Server, logger *slog.Logger) (*metricsPort, error) {
	if c.Metrics == "" {
		return nil, nil
	}
	access, err := c.loadTokens(c.keyFlag)
	if err != nil {
		return nil, err
	}
	port, err := openMetricsPort(c.Metrics, access, logger)
	port.show(metrics.Proxy(server.Stats, release.Version()), operator.Probes{Ready: server.Ready})
	return port, err
}

func (c *proxyCommand) Run(ctx context.Context) error {
	proxyRuntime.Apply()
	logger := c.startLogging()
	shares, _ := sharesByVersion(c.Share) // Validate has checked them
	server, err := proxy.NewServer(proxy.Config{URLs: c.URLs, Patience: c.Patience, Shares: shares, Logger: logger})
	if err != nil {
		return err
	}
	port, err := c.serveMetrics(server, logger)
	if err != nil {
		return err
	}
	defer port.close()
	listener, err := net.Listen("tcp", c.HTTP)
	if err != nil {
		return fmt.Errorf("%w (choose another address with --http)", err)
	}
	logger.Info("serving", "base_url", "http://"+listener.Addr().String()+"/v1", "version", release.Version(), "shares", shares)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-ctx.Done():
	}
	port.close() // a successor needs both ports
	logger.Info("draining")
	ending, cancel := context.WithTimeout(context.Background(), c.DrainTimeout)
	defer cancel()
	if server.Shutdown(ending) != nil {
		logger.Warn("failed the requests that outlasted --drain-timeout")
	}
	return <-served
}
