// Package metrics shows the figures of a gateway or a stage to Prometheus. The state machines keep
// plain counters, and each scrape takes one snapshot of them, so metrics cost nothing in between.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/model"
)

// maxScrapes bounds the scrapes in progress, since each takes the node's lock.
const maxScrapes = 4

// scrape gathers the samples of one request for /metrics.
type scrape struct {
	out    chan<- prometheus.Metric
	common prometheus.Labels
}

func handler(common prometheus.Labels, collect func(scrape)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector(func(out chan<- prometheus.Metric) { collect(scrape{out, common}) }),
	)
	// Compressing a few kilobytes is not worth a compressor's megabytes to a stage.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, DisableCompression: true})
}

// collector describes each sample as it collects it.
type collector func(chan<- prometheus.Metric)

func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

// describe takes labels as name, value, name, value.
func (s scrape) describe(name, help string, labels []string) (desc *prometheus.Desc, values []string) {
	var names []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	return prometheus.NewDesc("baton_"+name, help, names, s.common), values
}

// add reports a counter if the name ends in _total, and otherwise a gauge.
func (s scrape) add(name, help string, value float64, labels ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	desc, values := s.describe(name, help, labels)
	s.out <- prometheus.MustNewConstMetric(desc, kind, value, values...)
}

// split reports one counter for each value of a label.
func (s scrape) split(name, help, label string, values map[string]uint64) {
	for labelValue, value := range values {
		s.add(name, help, float64(value), label, labelValue)
	}
}

// model reports what a gateway or a stage serves. Queries join it to the other metrics by instance.
func (s scrape) model(spec model.Spec) {
	s.add("model_info", "Always 1, with the model that the process serves and that model's version.", 1,
		"model", strings.ToValidUTF8(spec.Name, "?"), "model_version", roster.Fingerprint(spec))
}

// node reports what gateways and stages have in common.
func (s scrape) node(name, version string, stats baton.NodeStats, fenced uint64) {
	s.add("info", "Always 1, with the name that the process holds and its version.", 1, "name", name, "version", version)
	s.add("log_dropped_lines_total", "Log lines dropped because nothing was reading them.", float64(spool.Dropped()))
	s.add("lease_left_seconds", "How long the name is certain to stay with this process. At 0 it does no work.", stats.LeaseLeft.Seconds())
	s.add("no_directory_seconds", "How long the process has served without the directory, or 0.", stats.OnJuryFor.Seconds())
	s.add("no_directory_left_seconds", "How much longer it may, or 0 if it does not.", stats.JuryLeft.Seconds())
	s.add("fenced_positions_total", "Positions thrown away because their sender had been replaced.", float64(fenced))
	s.add("link_frames_held_total", "Frames held back because their sender could not prove its lease.", float64(stats.FramesHeld))
	s.add("link_sessions", "Links to other processes.", float64(stats.Sessions))
	s.add("link_queued_bytes", "Bytes on all links that the other end has not acknowledged.", float64(stats.QueuedBytes))
	s.add("link_reconnects_total", "Connections that broke and were dialed again.", float64(stats.Reconnects))
	s.add("link_stale_dials_total", "Dials that reached a process other than the one expected.", float64(stats.Refusals))
}
