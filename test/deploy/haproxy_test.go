package deploy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestTokensComeThroughOneByOne(t *testing.T) {
	const tokens = 60
	s := newSite(t).startAll()
	response, err := s.complete(t.Context(), "Hello", `"max_tokens": 60, "stream": true`)
	check(err)
	defer response.Body.Close()
	// A token takes at least 32 ms, so one that comes right after another was held back.
	events, bunched, last := 0, 0, time.Time{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "data: {") {
			if time.Since(last) < 5*time.Millisecond {
				bunched++
			}
			events, last = events+1, time.Now()
		}
	}
	if events < tokens/2 || bunched > events/4 {
		t.Errorf("of %d events, %d came in a bunch", events, bunched)
	}
}

func TestHangingUpCancelsAnUnstreamedRequest(t *testing.T) {
	s := newSite(t).startAll()
	for _, prompt := range []string{"Hello", strings.Repeat("long ", 8000)} {
		ctx, hangUp := context.WithCancel(t.Context())
		go func() {
			if response, err := s.complete(ctx, prompt, `"max_tokens": 10000`); err == nil {
				response.Body.Close()
			}
		}()
		await(t, "the generation runs", func() bool { return s.generations() == 1 })
		hangUp()
		await(t, "the generation is cancelled", func() bool { return s.generations() == 0 })
	}
}

func TestAFrozenGatewaysStreamsTimeOutWhateverTheirSize(t *testing.T) {
	s := newSite(t, "BATON_WORK=1").startAll()
	// Spaces after a field make a body as large as a gateway takes, without the work of such a prompt.
	long, padding := strings.Repeat("long ", 8000), strings.Repeat(" ", 4<<20-200)
	requests := []struct {
		name, prompt, fields string
		timeout              time.Duration
	}{
		{"short and resumable", "Hello", `"stream": true, "resumable": true`, 3 * time.Second},
		{"long and resumable", long, `"stream": true, "resumable": true`, 8 * time.Second},
		{"long", long, `"stream": true`, 8 * time.Second},
		{"largest", "Hello", padding + `"stream": true`, 8 * time.Second},
		{"short", "Hello", `"stream": true`, 35 * time.Second},
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	type ending struct {
		at  time.Time
		err error
	}
	endings := make([]ending, len(requests))
	var readers sync.WaitGroup
	for i, request := range requests {
		response, err := s.complete(ctx, request.prompt, `"max_tokens": 10000, `+request.fields)
		check(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("%s: got %s", request.name, must(io.ReadAll(response.Body)))
		}
		// Unread tokens may back up into HAProxy, whose timeout would begin only once they had been read.
		readers.Go(func() {
			_, err := io.Copy(io.Discard, response.Body)
			endings[i] = ending{time.Now(), err}
		})
	}
	time.Sleep(4 * time.Second) // HAProxy is quicker to give up on a gateway that has passed few checks
	s.freezeGateways()
	frozen := time.Now()
	readers.Wait()
	for i, request := range requests {
		waited, err := endings[i].at.Sub(frozen), endings[i].err
		if err == nil || (waited-request.timeout).Abs() > 2*time.Second {
			t.Errorf("%s: the stream ended after %v with %v, want a cut after %v", request.name, waited, err, request.timeout)
		}
	}
}

func TestADrainingGatewayFinishesLongRequestsAndGetsNoMore(t *testing.T) {
	s := newSite(t, "BATON_WORK=1").startAll()
	ask := func(tokens int) error {
		response, err := s.complete(t.Context(), strings.Repeat("long ", 8000), fmt.Sprintf(`"max_tokens": %d`, tokens))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, body)
		}
		return err
	}
	// Each gateway gets one request, which lasts longer than a frozen gateway is given.
	outcomes := make(chan error, len(s.gateways))
	for running := range len(s.gateways) {
		go func() { outcomes <- ask(400) }()
		await(t, "the generation runs", func() bool { return s.generations() == running+1 })
	}
	check(s.gateways[0].Signal(syscall.SIGTERM))
	time.Sleep(2 * time.Second) // for the load balancer to notice
	for range 6 {
		if err := ask(1); err != nil {
			t.Error("a new request failed:", err)
		}
	}
	for range s.gateways {
		if err := <-outcomes; err != nil {
			t.Error("a running request failed:", err)
		}
	}
}

func TestClientsReachOnlyTheAPIAndThePulse(t *testing.T) {
	s := newSite(t).startAll()
	for _, path := range []string{"/", "/metrics", "/live/state", "/debug/pprof/"} {
		if status, _ := s.get(s.balancer(), path, s.token); status != http.StatusNotFound {
			t.Errorf("%s gives %d", path, status)
		}
	}
	if status, _ := s.get(s.balancer(), "/tokenize", ""); status != http.StatusUnauthorized {
		t.Errorf("/tokenize with no key gives %d", status)
	}
	request := must(http.NewRequestWithContext(t.Context(), http.MethodHead, s.url(s.balancer(), "/pulse"), nil))
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := s.client.Do(request)
	check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("/pulse gives %s", response.Status)
	}
	for _, path := range []string{"/v1/baton/streams", "/v1/%62aton/streams"} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, s.url(s.balancer(), path), nil))
		request.Header = http.Header{"Authorization": {"Bearer " + apiKey}, "Connection": {"Upgrade"}, "Upgrade": {"baton-streams/1"}}
		response, err := s.client.Do(request)
		check(err)
		if response.Body.Close(); response.StatusCode != http.StatusNotFound {
			t.Errorf("asking %s for a shared connection gives %s", path, response.Status)
		}
	}
}

func TestARequestThatAKilledGatewayMayHaveRunIsNotSentAgain(t *testing.T) {
	s := newSite(t).startAll()
	answered := make(chan bool)
	go func() {
		response, err := s.complete(t.Context(), "Hello", `"max_tokens": 300, "ignore_eos": true`)
		if err == nil {
			response.Body.Close()
		}
		answered <- err == nil && response.StatusCode == http.StatusOK
	}()
	await(t, "the generation runs", func() bool { return s.generations() == 1 })
	victim := slices.IndexFunc([]int{1, 2, 3}, func(machine int) bool { return s.generationsAt(machine) == 1 })
	check(s.gateways[victim].Kill())
	if <-answered {
		t.Error("another gateway ran it from the start")
	}
}
