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
	"slices"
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

const exporterVariable = "OTEL_TRACES_EXPORTER"

// exporterNames reads a list in any case, as the standard allows.
func exporterNames() []string {
	return strings.Fields(strings.ReplaceAll(strings.ToLower(os.Getenv(exporterVariable)), ",", " "))
}

// Wanted reports whether the standard OTEL_ variables say where traces go.
func Wanted() bool {
	names := exporterNames()
	if slices.Equal(names, []string{"none"}) || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return false
	}
	return len(names) > 0 || endpoint() != ""
}

// batchers logs and skips an exporter that the SDK lacks, as the standard asks. Platforms set the
// same variables for programs in every language.
func batchers(ctx context.Context, logger *slog.Logger) (options []sdk.TracerProviderOption) {
	names := exporterNames()
	if len(names) == 0 {
		names = []string{"otlp"}
	}
	defer os.Setenv(exporterVariable, os.Getenv(exporterVariable))
	for _, name := range names {
		_ = os.Setenv(exporterVariable, name) // autoexport takes one name, and only from here
		exporter, err := autoexport.NewSpanExporter(ctx)
		if err != nil {
			logger.Warn("no traces go to an exporter; check the OTEL_ variables", "exporter", name, "error", err)
			continue
		}
		options = append(options, sdk.WithBatcher(exporter))
	}
	return options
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
	self, err := resource.New(ctx,
		resource.WithAttributes(attribute.String("service.name", "baton"), attribute.String("service.version", release.Version())),
		resource.WithHost(), resource.WithTelemetrySDK(), resource.WithFromEnv())
	if err != nil {
		logger.Warn("traces may lack some attributes; check OTEL_RESOURCE_ATTRIBUTES", "error", err)
	}
	provider := sdk.NewTracerProvider(append(batchers(ctx, logger), sdk.WithResource(self))...)
	return &Exporter{provider, provider.Tracer("baton")}, nil
}

// Close sends what is queued, until ctx ends.
func (e *Exporter) Close(ctx context.Context) error { return e.provider.Shutdown(ctx) }
