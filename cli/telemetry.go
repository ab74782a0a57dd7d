package cli

import (
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/telemetry"
)

// lastSpans is how long a gateway's exit waits for its collector.
const lastSpans = 2 * time.Second

// exportTraces sends each request's trace to OpenTelemetry, if the environment asks for that.
func exportTraces(ctx context.Context, config *baton.GatewayConfig) (stop func(), err error) {
	if !telemetry.Wanted() {
		return func() {}, nil
	}
	exporter, err := telemetry.Start(ctx, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("check the OTEL_ variables: %w", err)
	}
	record := config.OnEnd
	config.TraceGaps = true
	config.OnEnd = func(trace baton.Trace) {
		record(trace)
		exporter.Add(trace)
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSpans)
		defer cancel()
		if err := exporter.Close(ctx); err != nil {
			config.Logger.Warn("the last traces were not sent", "error", err)
		}
	}, nil
}
