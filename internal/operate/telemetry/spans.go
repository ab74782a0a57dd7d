package telemetry

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"fernhollow.example/baton"
)

// Add queues the spans of a generation that has ended. It never waits: a full queue drops them.
func (e *Exporter) Add(t baton.Trace) {
	caller := propagation.MapCarrier{"traceparent": t.Caller.TraceParent, "tracestate": t.Caller.TraceState}
	ctx := propagation.TraceContext{}.Extract(context.Background(), caller)
	ctx, root := e.tracer.Start(ctx, "generate "+t.Model, trace.WithTimestamp(t.Began), trace.WithSpanKind(trace.SpanKindServer))
	defer root.End(trace.WithTimestamp(t.Ended))
	if !root.IsRecording() {
		return
	}
	root.SetAttributes(describe(t)...)
	if t.Error != "" {
		root.SetStatus(codes.Error, valid(t.Error))
	}
	add := func(name string, wait baton.Wait, attributes ...attribute.KeyValue) {
		began := t.Began.Add(wait.After)
		_, span := e.tracer.Start(ctx, name, trace.WithTimestamp(began), trace.WithAttributes(attributes...))
		span.End(trace.WithTimestamp(began.Add(wait.Duration)))
	}
	add("first token", t.FirstToken, explain(t.FirstToken)...)
	for _, gap := range t.Gaps {
		if len(gap.Causes) > 0 { // the others are short, and only say how long a move took
			add("wait", gap, explain(gap)...)
		}
	}
	for _, move := range t.Moves {
		add("move", gapAround(move, t), attribute.Int("baton.stage", move.Stage), attribute.Int("baton.position", move.Position),
			attribute.String("baton.from", move.From.Name), attribute.String("baton.to", move.To.Name), attribute.String("baton.reason", valid(move.Reason)))
	}
}

// gapAround returns the wait between two tokens in which a move came, or else its moment.
func gapAround(move baton.Move, t baton.Trace) baton.Wait {
	at := move.At.Sub(t.Began)
	i := slices.IndexFunc(t.Gaps, func(gap baton.Wait) bool { return gap.After <= at && at <= gap.After+gap.Duration })
	if i < 0 {
		return baton.Wait{After: at}
	}
	return t.Gaps[i]
}

func describe(t baton.Trace) []attribute.KeyValue {
	var route []string
	for _, holder := range t.Route {
		route = append(route, holder.Name)
	}
	return []attribute.KeyValue{
		attribute.String("gen_ai.request.model", t.Model),
		attribute.Int("gen_ai.usage.input_tokens", t.PromptTokens),
		attribute.Int("gen_ai.usage.output_tokens", t.Tokens-t.SeenTokens),
		attribute.String("baton.id", t.ID),
		attribute.String("baton.request_id", t.RequestID),
		attribute.String("baton.key", valid(t.Client)),
		attribute.String("baton.tier", cmp.Or(t.Tier, baton.Standard.String())),
		attribute.String("baton.gateway", t.Gateway),
		attribute.String("baton.model_version", t.ModelVersion),
		attribute.String("baton.outcome", t.Outcome),
		attribute.Int("baton.cached_tokens", t.CachedTokens),
		attribute.Int("baton.resumes", t.Resumes),
		attribute.StringSlice("baton.route", route),
	}
}

func explain(wait baton.Wait) (attributes []attribute.KeyValue) {
	if len(wait.Causes) > 0 {
		attributes = append(attributes, attribute.String("baton.causes", valid(strings.Join(wait.Causes, "; "))))
	}
	if wait.Slowest.Name != "" {
		attributes = append(attributes, attribute.String("baton.slowest", wait.Slowest.Name))
	}
	if wait.Network.Farthest != "" {
		attributes = append(attributes, attribute.String("baton.farthest", wait.Network.Farthest), attribute.Float64("baton.network_seconds", wait.Network.Least.Seconds()))
	}
	return attributes
}

// valid is for text from an engine or a key file. One bad byte would fail a whole batch of spans.
func valid(text string) string { return strings.ToValidUTF8(text, "?") }
