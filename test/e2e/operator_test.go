package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/status"
)

func get(t *testing.T, url, token string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(t, err)
	return reply.StatusCode, string(text)
}

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

// livePage returns the parts of the link that `up` printed.
func livePage(d *daemon) (url, token string) {
	link := regexp.MustCompile(`(http://\S+)/#token=(\S+)`).FindStringSubmatch(d.output())
	return link[1], link[2]
}

func stageMetricsURL(t *testing.T, dir string) string {
	t.Helper()
	return regexp.MustCompile(`url=(http://\S+)`).FindStringSubmatch(readText(t, dir, "logs", "fake-r0-s0.log"))[1]
}

func TestMetricsAlertsAndTheirManualAgree(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	d, _ := up(t, dir, "--stage-metrics")
	url, _ := livePage(d)
	completes(t, open(t, newClient(t, []string{url}, expectations{}), "count me", 20), "count me", 20)
	_, served := get(t, url+"/metrics", "")
	_, ofStage := get(t, stageMetricsURL(t, dir)+"/metrics", "")
	served += ofStage
	for _, want := range []string{
		`baton_gateway_ended_total{outcome="completed"} 1`, `baton_gateway_first_token_wait_seconds_count{tier="standard"} 1`,
		`baton_gateway_token_wait_seconds_count{tier="standard"} 19`, `baton_stage_positions_total{kind="step",stage="0"} 27`,
		`baton_key_tokens_total{key="anonymous"} 20`, `baton_key_prompt_tokens_total{key="anonymous"} 8`,
	} {
		if !strings.Contains(served, "\n"+want+"\n") {
			t.Errorf("no %s in:\n%s", want, served)
		}
	}

	alerts, manual := readText(t, "../../deploy/alerts.yml"), readText(t, "../../docs/guides/monitor.md")
	released := readText(t, "testdata/released-metrics.txt")
	for _, name := range regexp.MustCompile(`\bbaton_[a-z_]+`).FindAllString(alerts+manual+released, -1) {
		if strings.HasPrefix(name, "baton_directory_") {
			continue // "up" gives members no metrics port, so test/deploy checks these
		}
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(served) {
			t.Errorf("no process serves %s", name)
		}
	}
	// The manual names only some metrics, and leaves the rest to explain themselves.
	for _, named := range regexp.MustCompile(`# TYPE (baton_\w+)`).FindAllStringSubmatch(served, -1) {
		if !regexp.MustCompile(`(?m)^# HELP ` + named[1] + ` \S`).MatchString(served) {
			t.Errorf("%s has no explanation", named[1])
		}
	}
	if rules, actions := strings.Count(alerts, "- alert: "), strings.Count(alerts, " action: "); rules == 0 || actions != rules {
		t.Errorf("%d of %d alerts say what to do", actions, rules)
	}
}

func TestAnAPIKeyOpensNothingOfTheOperators(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	key, apiKeys := filepath.Join(dir, "key"), filepath.Join(dir, "api-keys")
	succeeds(t, "keygen", key)
	must(t, os.WriteFile(apiKeys, []byte("secret name=test\n"), 0o600))
	d, _ := up(t, dir, "--key", key, "--api-keys", apiKeys, "--stage-metrics")
	url, token := livePage(d)
	if printed := succeeds(t, "token", "--key", key); printed != token+"\n" {
		t.Errorf("baton token prints %q, but the link has %q", printed, token)
	}
	for _, path := range []string{url + "/metrics", url + "/live/state", url + "/debug/pprof/heap", stageMetricsURL(t, dir) + "/debug/pprof/heap"} {
		for shown, want := range map[string]int{"": http.StatusUnauthorized, "secret": http.StatusUnauthorized, token: http.StatusOK} {
			if got, _ := get(t, path, shown); got != want {
				t.Errorf("%s with %q: got %d, want %d", path, shown, got, want)
			}
		}
	}
}

func TestTraceTellsAStoryAcrossTheDeathOfItsGateway(t *testing.T) {
	const prompt = "a private matter"
	r := newRig(t, shape{gatewayFlags: calm})
	awaitTrace := func(id, outcome string, moves int, flags ...string) (trace baton.Trace) {
		t.Helper()
		eventually(t, func() error {
			output, err := attempt(append([]string{"trace", id, "--json"}, flags...)...)
			var traces []baton.Trace
			if err != nil || json.Unmarshal([]byte(output), &traces) != nil || len(traces) != 1 || traces[0].Outcome != outcome || len(traces[0].Moves) < moves {
				return fmt.Errorf("want it %s with %d moves, got %s %w", outcome, moves, output, err)
			}
			trace = traces[0]
			return nil
		})
		return trace
	}
	c := newClient(t, r.cluster.URLs(), expectations{})
	short, long := open(t, c, prompt, 5), open(t, c, prompt, endless)
	completes(t, short, prompt, 5)
	victim := awaitTrace(long.ID(), "running", 0, r.flags...).Route[2].Name
	r.kill(victim)
	awaitTrace(long.ID(), "running", 1, r.flags...) // asking also makes the gateway write what it has queued

	r.kill("gateway/0")
	awaitTrace(short.ID(), "completed", 0, r.flags...)
	r.start("gateway/0")
	remote := []string{"--directory", r.cluster.Endpoints()[0]}
	awaitTrace("chat"+short.ID(), "completed", 0, remote...)
	awaitTrace(long.ID(), "interrupted", 1, remote...)
	r.fails("found no request", "trace", "cmpl-000000000000000000000000")

	r.stop()
	if text := succeeds(t, "trace", long.ID(), "--dir", r.dir); !strings.Contains(text, "stage 2 left "+victim) {
		t.Errorf("with the cluster stopped, the trace is:\n%s", text)
	}
	logs, _ := filepath.Glob(filepath.Join(r.dir, "logs", "*.log"))
	for _, log := range logs {
		for line := range strings.Lines(readText(t, log)) {
			if !strings.HasPrefix(line, "time=") || strings.Contains(line, prompt) {
				t.Errorf("%s has a line with a prompt or no structure: %s", log, line)
			}
		}
	}
}

func TestStatusShowsStagesThatNoGatewayCanUse(t *testing.T) {
	r := newRig(t, shape{gateways: 2, nodeFlags: []string{"--lease=12s"}}) // so that a frozen stage stays listed
	remote := observer{t, []string{"--directory", r.cluster.Endpoints()[0]}}
	traffic := r.traffic()
	victim := r.busy(1).Name
	wake := r.freeze(victim)
	remote.awaitState(victim, status.Unreachable)
	wake()
	remote.awaitState(victim, status.Serving)
	traffic.finish()

	background(t, append([]string{"stage", "--name", stageName(7, 0), "--work=21"}, remote.flags...)...)
	remote.awaitState(stageName(7, 0), status.Ignored)
	if text := succeeds(t, append([]string{"status"}, remote.flags...)...); !strings.Contains(text, "no gateway has the same model settings: work=21, where gateway/0 has work=20") {
		t.Errorf("status does not say why:\n%s", text)
	}
}
