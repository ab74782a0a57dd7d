package cli

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/dashboard"
	"fernhollow.example/baton/internal/operate/history"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/usage"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/openai"
)

// gatewayObserver is all that a gateway keeps for its operators.
type gatewayObserver struct {
	access  operator.Config
	waits   metrics.Waits
	page    *dashboard.Dashboard
	node    baton.Node
	dir     string
	history *history.Store
	usage   *usage.Log // may be nil
	// front must be set before the handler serves.
	front *openai.Server
}

// observe sets the hooks of a gateway that is about to start.
func (c *gatewayCommand) observe(config *baton.GatewayConfig) (*gatewayObserver, error) {
	access, err := c.loadTokens(c.keyFlag)
	if err != nil {
		return nil, err
	}
	// With no API keys, whoever reaches the gateway is on this machine and trusted to use it.
	access.OpenMetrics = c.APIKeys == ""
	o := &gatewayObserver{access: access, page: dashboard.New(), node: config.Node}
	if o.dir, err = c.historyDir(); err != nil {
		return nil, err
	}
	if o.history, err = history.Open(o.dir, int64(c.HistorySize), config.Logger); err != nil {
		return nil, fmt.Errorf("%w (choose another folder with --history)", err)
	}
	config.OnNews, config.OnRecovery = o.page.News, o.page.AddRecovery
	config.OnStatus, config.OnResumption = o.page.Status, o.page.AddResumption
	config.OnTieredToken = o.waits.Observe
	config.OnStart, config.OnEnd, config.OnSearch = o.history.AddTrace, o.history.AddTrace, o.history.Search
	config.OnMove = func(move baton.Move) {
		o.history.AddMove(move)
		o.page.AddMove(move)
	}
	return o, nil
}

func (c *gatewayCommand) historyDir() (string, error) {
	if c.History != "" {
		return c.History, nil
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("choose a folder for request history with --history: %w", err)
	}
	return filepath.Join(cache, "baton", "history"), nil
}

// handler serves the operator's paths. The live page goes on through a drain, so it ignores the end of ctx.
func (o *gatewayObserver) handler(ctx context.Context, gateway *baton.Gateway, tokenizer model.Tokenizer, directory status.Source) http.Handler {
	o.access.Page = dashboard.Files()
	o.access.PageData = o.page.Start(context.WithoutCancel(ctx), dashboard.Config{
		Gateway: gateway, Node: o.node, Tokenizer: tokenizer, Status: directory, Waits: &o.waits, History: o.history, Dir: o.dir,
	})
	o.access.Metrics = metrics.Gateway(metrics.GatewayConfig{
		Gateway: gateway, Waits: &o.waits, History: o.history, Usage: o.usage, Version: release.Version(),
		Front: func() openai.Stats { return o.front.Stats() },
	})
	return operator.Handler(o.access)
}
