package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/observe/dashboard"
	"fernhollow.example/baton/internal/observe/history"
	"fernhollow.example/baton/internal/observe/metrics"
	"fernhollow.example/baton/internal/observe/operator"
	"fernhollow.example/baton/internal/observe/status"
	"fernhollow.example/baton/model"
)

// gatewayObserver is all that a gateway keeps for its operators.
type gatewayObserver struct {
	access  operator.Config
	waits   metrics.Waits
	moves   dashboard.Moves
	history *history.Store
}

// observe sets the hooks of a gateway that is about to start.
func (c *gatewayCommand) observe(config *baton.GatewayConfig) (*gatewayObserver, error) {
	token, err := c.loadToken(c.keyFlag)
	if err != nil {
		return nil, err
	}
	// With no API keys, whoever reaches the gateway is on this machine and trusted to use it.
	o := &gatewayObserver{access: operator.Config{Token: token, OpenMetrics: c.APIKeys == ""}}
	if o.history, err = c.openHistory(config.Logger); err != nil {
		return nil, err
	}
	config.OnToken = o.waits.Observe
	config.OnStart, config.OnEnd, config.OnLookup = o.history.AddTrace, o.history.AddTrace, o.history.Lookup
	config.OnMove = func(move baton.Move) {
		o.history.AddMove(move)
		o.moves.Add(move)
	}
	return o, nil
}

func (c *gatewayCommand) openHistory(logger *slog.Logger) (*history.Store, error) {
	dir := c.History
	if dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("choose a folder for request history with --history: %w", err)
		}
		dir = filepath.Join(cache, "baton", "history")
	}
	store, err := history.Open(dir, int64(c.HistorySize), logger)
	if err != nil {
		return nil, fmt.Errorf("%w (choose another folder with --history)", err)
	}
	return store, nil
}

// handler serves the operator's paths. The live page goes on through a drain, so it ignores the end of ctx.
func (o *gatewayObserver) handler(ctx context.Context, gateway *baton.Gateway, tokenizer model.Tokenizer, directory status.Source) http.Handler {
	o.access.Page = dashboard.Files()
	o.access.PageData = dashboard.Data(context.WithoutCancel(ctx), dashboard.Config{
		Gateway: gateway, Tokenizer: tokenizer, Directory: directory, Waits: &o.waits, Moves: &o.moves,
	})
	o.access.Metrics = metrics.Gateway(metrics.GatewayConfig{Gateway: gateway, Waits: &o.waits, History: o.history, Version: buildVersion()})
	return operator.Handler(o.access)
}
