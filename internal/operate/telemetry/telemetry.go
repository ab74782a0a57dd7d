// Package telemetry sends requests' traces out as OpenTelemetry spans.
//
// The spans are made from a [baton.Trace] once its generation has ended, so a token pays nothing for them.
package telemetry

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"

	"go.opentelemetry.io/contrib/exporters/autoexport"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"fernhollow.example/baton/internal/sys/release"
)

// Exporter queues spans, and sends them in the background. It is safe for concurrent use.
type Exporter struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
}

func endpoint() string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT"))
}

// Wanted reports whether the standard OTEL_ variables say where traces go.
func Wanted() bool {
	exporter := os.Getenv("OTEL_TRACES_EXPORTER")
	if exporter == "none" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return false
	}
	return exporter != "" || endpoint() != ""
}

// Start sets an exporter up by the standard OTEL_ variables.
func Start(ctx context.Context, logger *slog.Logger) (*Exporter, error) {
	// The SDK would take "collector:4318" for no endpoint, and send to localhost.
	if parsed, err := url.Parse(strings.TrimSpace(endpoint())); endpoint() != "" && (err != nil || parsed.Host == "") {
		return nil, fmt.Errorf("the OTLP endpoint %q is not a URL, such as http://collector:4318", endpoint())
	}
	for _, name := range []string{"OTEL_BSP_MAX_QUEUE_SIZE", "OTEL_BSP_MAX_EXPORT_BATCH_SIZE"} {
		if size := os.Getenv(name); strings.HasPrefix(size, "-") { // the SDK would panic
			return nil, fmt.Errorf("%s is %s, and cannot be negative", name, size)
		}
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("OpenTelemetry reports an error", "error", err) }))
	exporter, err := autoexport.NewSpanExporter(ctx)
	if err != nil {
		return nil, err
	}
	self, err := resource.New(ctx,
		resource.WithAttributes(attribute.String("service.name", "baton"), attribute.String("service.version", release.Version())),
		resource.WithHost(), resource.WithTelemetrySDK(), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(self))
	return &Exporter{provider, provider.Tracer("baton")}, nil
}

// Close sends what is queued, until ctx ends.
func (e *Exporter) Close(ctx context.Context) error { return e.provider.Shutdown(ctx) }
