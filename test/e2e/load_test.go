package e2e

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/verify/chaos"
	"fernhollow.example/baton/internal/verify/load"
)

func TestBenchReplaysATrace(t *testing.T) {
	r := newRig(t, shape{gateways: 2})
	bench := slices.Concat([]string{"bench"}, r.cluster.URLs(), modelFlags)
	fails(t, "http://127.0.0.1:1: ", slices.Concat(bench[:1], []string{"http://127.0.0.1:1"}, bench[1:])...)
	output := succeeds(t, append(bench, "--json", "--trace=../../internal/verify/load/testdata/azure-conv-sample.csv", "--speed=20", "--retries=10")...)
	var report load.Report
	must(t, json.Unmarshal([]byte(output), &report))
	if report.Outcomes != (load.Outcomes{Completed: 40}) || report.FirstToken.Count != 40 || report.BetweenTokens.Count != report.Tokens-40 {
		t.Errorf("a trace of 40 requests gave\n%v", report)
	}
	fails(t, "model flags", append(bench, "--work=21")...)
}

func TestChaos(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
		checkLogs(t, logs...)
	})
	output := succeeds(t, append([]string{
		"chaos", "--json", "--dir", dir, "--faults=kill,freeze,cut", "--every=2s", "--duration=20s",
		"--streams=8", "--replicas=2", "--gateways=1", "--directories=1",
	}, modelFlags...)...)
	var report chaos.Report
	must(t, json.Unmarshal([]byte(output), &report))
	if len(report.Faults) == 0 || report.Audit.Failovers == report.Audit.HealthyFailovers || report.Audit.CoveredWaits == 0 || len(report.Trends) == 0 {
		t.Errorf("the faults left no trace:\n%v", report)
	}
	succeeds(t, "audit", filepath.Join(dir, "audit"), "--faults", filepath.Join(dir, "faults.json"), "--partial") // a busy machine pauses by itself
	fails(t, "earlier run", "chaos", "--dir", dir)
}
