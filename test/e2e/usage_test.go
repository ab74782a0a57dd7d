package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/usage"
)

// billed returns the sum of a folder over all days and keys, and how many of its requests have no end.
func billed(dir string) (total usage.Row, unended uint64, err error) {
	var report usage.Report
	output, err := attempt("usage", "--json", dir)
	if err == nil {
		err = json.Unmarshal([]byte(output), &report)
	}
	for _, row := range report.Rows {
		total.Requests, total.Completed = total.Requests+row.Requests, total.Completed+row.Completed
		total.PromptTokens, total.CachedTokens = total.PromptTokens+row.PromptTokens, total.CachedTokens+row.CachedTokens
		total.OutputTokens += row.OutputTokens
	}
	return total, report.Unended, err
}

func TestUsageIsWhatClientsGotThroughKillsAndDrains(t *testing.T) {
	dir := t.TempDir()
	r := newRig(t, shape{gateways: 2, gatewayFlags: append([]string{"--usage", dir}, calm...)})
	proxy := background(t, append([]string{"proxy", "--http=127.0.0.1:0", "--log-level=debug"}, r.cluster.URLs()...)...)
	proxy.awaitOutput("a gateway answers")
	through := newClient(t, regexp.MustCompile(`base_url=(\S+)`).FindStringSubmatch(proxy.output())[1:], expectations{})

	var want usage.Row
	for _, fault := range []func(name string){func(name string) { r.kill(name) }, func(name string) { r.run("drain", name) }} {
		var running []*client.Stream
		for i := range streams {
			prompt := strings.Repeat("and so on ", 1+9*i)
			running = append(running, open(t, through, prompt, 1+15*i))
			want.PromptTokens += uint64(len(prompt))
		}
		victim := r.busyGateway().Name
		fault(victim)
		for _, stream := range running {
			for stream.Next() {
			}
			must(t, stream.Err())
			want.Requests, want.Completed = want.Requests+1, want.Completed+1
			want.CachedTokens += uint64(stream.CachedTokens())
			want.OutputTokens += uint64(len(stream.Seen()))
		}
		r.awaitState(victim, status.Gone)
		r.start(victim)
	}
	proxy.awaitOutput("resumed a stream")
	eventually(t, func() error {
		if got, _, err := billed(dir); got != want || want.CachedTokens == 0 {
			return fmt.Errorf("billed %+v (%w), and clients got %+v", got, err, want)
		}
		return nil
	})
}

func TestUsageHasARequestThatACrashCutForGood(t *testing.T) {
	dir := t.TempDir()
	r := newRig(t, shape{replicas: 1, gatewayFlags: append([]string{"--usage", dir}, calm...)})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "hello", endless)
	eventually(t, func() error {
		if got, _, err := billed(dir); got.OutputTokens == 0 {
			return fmt.Errorf("no token is billed (%w)", err)
		}
		return nil
	})
	r.kill("gateway/0")
	got, unended, err := billed(dir)
	must(t, err)
	if got.Requests != 1 || got.PromptTokens != 5 || unended != 1 {
		t.Errorf("billed %+v, with %d unended", got, unended)
	}
	for uint64(len(stream.Seen())) < got.OutputTokens {
		if !stream.Next() {
			t.Fatalf("billed %d tokens, and the client got %d", got.OutputTokens, len(stream.Seen()))
		}
	}
}

func TestTraceSaysThatADrainedGatewaysPartIsMissing(t *testing.T) {
	r := newRig(t, shape{gateways: 2, gatewayFlags: calm})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "hello", endless)
	read := make(chan struct{})
	go func() {
		defer close(read)
		for stream.Next() {
			if stream.Resumes() > 0 {
				return
			}
		}
	}()
	r.run("drain", r.busyGateway().Name)
	<-read
	trace := append([]string{"trace", stream.ID()}, r.flags...)
	if story := succeeds(t, trace...); strings.Contains(story, "MISSING") || !strings.Contains(story, "accepted") {
		t.Errorf("with the whole history: %s", story)
	}
	must(t, os.Rename(filepath.Join(r.dir, "history"), filepath.Join(r.dir, "gone with its machine")))
	if story := succeeds(t, trace...); !strings.Contains(story, "MISSING: part 1") || strings.Contains(story, "accepted") {
		t.Errorf("without the first gateway's: %s", story)
	}
}
