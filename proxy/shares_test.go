package proxy

import (
	"log/slog"
	"maps"
	"strings"
	"testing"
	"time"
)

type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestAShareThatNoGatewayServesIsNamed(t *testing.T) {
	const mistyped = "0123456789abcdef"
	r, warnings := newRig(t), make(lineChannel, 100)
	served := servedVersions(r.server.Stats().Gateways)[0]
	server, err := NewServer(Config{
		URLs: []string{r.gateway}, Shares: map[string]float64{mistyped: 0, served: 0.5},
		Logger: slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	must(t, err)
	listen(t, server)
	select {
	case line := <-warnings:
		if !strings.Contains(line, "share="+mistyped) || !strings.Contains(line, served) {
			t.Errorf("the warning is %s", line)
		}
	case <-time.After(10 * time.Second):
		t.Fatal("there is no warning")
	}
	if got, want := server.Stats().UnservedShares, (map[string]bool{mistyped: true, served: false}); !maps.Equal(got, want) {
		t.Errorf("unserved: %v, want %v", got, want)
	}
}
