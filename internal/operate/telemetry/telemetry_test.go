package telemetry

import (
	"log/slog"
	"strings"
	"testing"
)

func TestANegativeSizeIsRefusedByName(t *testing.T) {
	for _, name := range []string{"OTEL_BSP_MAX_QUEUE_SIZE", "OTEL_BSP_MAX_EXPORT_BATCH_SIZE"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("OTEL_TRACES_EXPORTER", "console")
			t.Setenv(name, "-1")
			if _, err := Start(t.Context(), slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

func TestValuesThatTheStandardAllowsAreTaken(t *testing.T) {
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://127.0.0.1:1")
	for _, setting := range []string{
		"OTEL_RESOURCE_ATTRIBUTES=team=chat,", "OTEL_TRACES_EXPORTER=otlp, Console",
		"OTEL_TRACES_EXPORTER=otlp,zipkin", "OTEL_EXPORTER_OTLP_PROTOCOL=http/json",
	} {
		t.Run(setting, func(t *testing.T) {
			name, value, _ := strings.Cut(setting, "=")
			t.Setenv(name, value)
			exporter, err := Start(t.Context(), slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			_ = exporter.Close(t.Context())
		})
	}
	if t.Setenv("OTEL_TRACES_EXPORTER", "NONE"); Wanted() {
		t.Error("NONE asks for traces")
	}
}
