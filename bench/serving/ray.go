package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const rayApp = "bench/serving/ray_app.py"

func ray(tuned bool) setup {
	s := setup{
		name:     setupName("ray", tuned),
		start:    func(c *cluster) error { return startRay(c, tuned) },
		drain:    func(c *cluster) error { return c.signal(rayApp, syscall.SIGUSR1) },
		expected: positions,
		worker:   "ray::ServeReplica",
		store:    "gcs/gcs_server",
		front:    []string{"ray::ProxyActor"},
	}
	if tuned {
		s.front = []string{"bin/haproxy", "ray::HAProxyManager"}
	}
	return s
}

// positions is what ray_app.py generates.
func positions(_ string, n int) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, " %05d", i)
	}
	return text.String()
}

// startRay starts a node for each front end, and shares the replicas among them.
func startRay(c *cluster, tuned bool) error {
	// Even with usage reports off, Ray asks the clouds' metadata servers where it is, unless its home has this file.
	if err := os.WriteFile(filepath.Join(c.dir, "ray_bootstrap_config.yaml"), []byte("provider: {type: local}\n"), 0o600); err != nil {
		return err
	}
	env := []string{
		"RAY_AUTH_TOKEN=" + rand.Text(),
		"RAY_USAGE_STATS_ENABLED=0",
		"RAY_USAGE_STATS_REPORT_URL=",         // or it would still report, once, that reports are off
		"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0", // take the loopback address, and seek no route to the outside
		"CUDA_VISIBLE_DEVICES=", "PYTHONUNBUFFERED=1",
		"RAY_SERVE_WORKER_PROXY_HTTP_PORT=" + c.ports[len(c.ports)-1],
	}
	app := []string{"bin/.serving/ray/bin/python", rayApp, fmt.Sprint(len(c.ports)), fmt.Sprint(workers), fmt.Sprint(tokenDelay.Seconds())}
	if tuned {
		env = append(env,
			"RAY_SERVE_THROUGHPUT_OPTIMIZED=1",
			"RAY_SERVE_ENABLE_HA_PROXY=1", "RAY_SERVE_HAPROXY_NBTHREAD=1", "RAY_SERVE_HAPROXY_MAXCONN=7500",
			"RAY_SERVE_HAPROXY_TIMEOUT_SERVER_S=2", // gives up on a frozen replica
			"RAY_gcs_rpc_server_reconnect_timeout_s=600",
		)
		app = append(app, "--tuned")
	}
	c.launch("app", c.cores.back, env, app...)
	return c.await(func() error {
		log, err := os.ReadFile(filepath.Join(c.dir, "app.log"))
		if err == nil && !strings.Contains(string(log), "The replicas are up") {
			return errors.New("the replicas did not start")
		}
		return err
	})
}
