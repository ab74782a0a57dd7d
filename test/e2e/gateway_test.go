package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/operate/status"
)

func TestClientsResumeWhenAGatewayFails(t *testing.T) {
	for name, fault := range map[string]func(r *rig, gateway string, meanwhile func()){
		"kill": func(r *rig, gateway string, meanwhile func()) {
			r.kill(gateway)
			meanwhile()
			r.start(gateway)
		},
		"freeze": func(r *rig, gateway string, meanwhile func()) {
			wake := r.freeze(gateway)
			meanwhile()
			wake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, shape{gateways: 2})
			traffic := startTraffic(t, r.model, r.cluster.URLs(), expectations{resumes: true})
			victim := r.busyGateway()
			fault(r, victim.Name, traffic.round)
			traffic.finish()
			if traffic.resumes.Load() == 0 {
				t.Error("no stream resumed")
			}
			r.awaitState(victim.Name, status.Serving)
			awaitReady(t, victim.URL)
			completes(t, open(t, newClient(t, []string{victim.URL}, expectations{}), "back", 5), "back", 5)
			r.awaitIdle()
		})
	}
}

func TestDrainingGatewayFinishesTheStreamsOfClientsThatKnowNoOther(t *testing.T) {
	r := newRig(t, shape{gateways: 2})
	traffic := startTraffic(t, r.model, r.cluster.URLs(), expectations{handOffs: true})
	leaving := r.awaitState("gateway/0", status.Serving)
	direct := newClient(t, []string{leaving.URL}, expectations{})
	stream, holdsItOpen := open(t, direct, "to the end", 100), open(t, direct, "stay", endless)
	must(t, syscall.Kill(leaving.PID, syscall.SIGTERM))
	awaitRefusal(t, direct, "draining")
	r.awaitState(leaving.Name, status.Draining)
	time.Sleep(time.Second) // a reader may come back long after a hand-off would be over
	completes(t, stream, "to the end", 100)
	holdsItOpen.Close()
	r.start(leaving.Name)
	wantExited(t, leaving)
	traffic.round()
	traffic.finish()
}

func TestDrainingGatewayHandsOffClientsThatKnowAnother(t *testing.T) {
	r := newRig(t, shape{gateways: 2})
	stream := open(t, newClient(t, r.cluster.URLs(), expectations{}), "move on", endless)
	leaving := r.awaitState("gateway/0", status.Serving)
	if leaving.URL != stream.URL() {
		leaving = r.awaitState("gateway/1", status.Serving)
	}
	r.run("drain", leaving.Name)
	wantExited(t, leaving)
	for stream.Resumes() == 0 {
		if !stream.Next() {
			t.Fatalf("the stream ended with %v", stream.Err())
		}
	}
	must(t, checkTokens(r.model, plain("move on", len(stream.Seen())), stream.Seen()))
}

func TestDrainTimeoutFailsWhatIsLeft(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: []string{"--drain-timeout=1s"}})
	// The client would try to resume, and there is no other gateway.
	c, err := client.New(client.Config{URLs: r.cluster.URLs(), Patience: 1})
	must(t, err)
	stream := open(t, c, "too long", endless)
	r.fails("drain timed out", "drain", "gateway/0")
	if err := rest(stream); !errors.Is(err, client.ErrLost) {
		t.Errorf("the stream ended with %v", err)
	}
	r.awaitIdle()
}

func TestAStreamOutlivesItsAPIKeyAndItsGateway(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "api-keys")
	must(t, os.WriteFile(keys, []byte("old name=first\n"), 0o600))
	r := newRig(t, shape{replicas: 1, gateways: 2, gatewayFlags: []string{"--api-keys", keys}})
	gateways := []string{r.awaitState("gateway/0", status.Serving).URL, r.awaitState("gateway/1", status.Serving).URL}
	running := open(t, newClient(t, gateways, expectations{apiKey: "old"}), "goes on", endless)

	must(t, os.WriteFile(keys, []byte("new name=second\n"), 0o600))
	for _, gateway := range gateways {
		eventually(t, func() error {
			if code, _ := get(t, gateway+"/v1/models", "old"); code != http.StatusUnauthorized {
				return fmt.Errorf("the old key gets %d", code)
			}
			return nil
		})
	}
	r.run("drain", fmt.Sprint("gateway/", slices.Index(gateways, running.URL())))
	for running.Resumes() == 0 {
		if !running.Next() {
			t.Fatalf("the stream ended with %v", running.Err())
		}
	}
	running.Close()
}

func TestSIGHUPReadsTheKeysAgainAndTracesShowTheirNames(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "api-keys")
	must(t, os.WriteFile(keys, []byte("old name=first\n"), 0o600))
	r := newRig(t, shape{replicas: 1, gatewayFlags: []string{"--api-keys", keys}})
	gateway := r.awaitState("gateway/0", status.Serving)
	reload := func(text string) {
		must(t, os.WriteFile(keys, []byte(text), 0o600))
		must(t, syscall.Kill(gateway.PID, syscall.SIGHUP))
	}
	running := open(t, newClient(t, []string{gateway.URL}, expectations{apiKey: "old"}), "goes on", 50)

	reload("old weight=none\n")
	completes(t, running, "goes on", 50)
	if code, _ := get(t, gateway.URL+"/v1/models", "old"); code != http.StatusOK {
		t.Errorf("after a bad file, the old key gets %d", code)
	}

	reload("new name=search\n")
	eventually(t, func() error {
		if code, _ := get(t, gateway.URL+"/v1/models", "old"); code != http.StatusUnauthorized {
			return fmt.Errorf("the old key gets %d", code)
		}
		return nil
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.URL+"/v1/completions",
		strings.NewReader(`{"model":"fake","prompt":"Hi"}`))
	must(t, err)
	request.Header = http.Header{"Authorization": {"Bearer new"}, "X-Request-Id": {"order-17"}}
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	must(t, reply.Body.Close())
	story := succeeds(t, "trace", "order-17", "--dir", r.dir)
	if !strings.Contains(story, `request "order-17", key "search"`) || !strings.Contains(story, "the wait for its first token") {
		t.Errorf("the trace is\n%s", story)
	}
}
