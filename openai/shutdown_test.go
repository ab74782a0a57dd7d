package openai

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

func TestAServerListensUntilASlowClientHasReadAll(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	answer, _ := c.reference("Hi", 100)
	c.tokenizer = wordy{c.tokenizer, answer}
	f := c.front()
	conn := f.dial(postOf(ask(everything + `,"max_tokens":100`)))
	await(t, "the generation to end unread", func() bool { return f.gateway.Stats().Completed == 1 })
	shut := make(chan error, 1)
	go func() { shut <- f.Shutdown(t.Context()) }()
	listens := func() {
		time.Sleep(300 * time.Millisecond)
		f.get("/health").body()
		f.post(ask(`"prompt":"hi"`)).wantError(http.StatusServiceUnavailable, "draining")
	}
	listens()
	wantSame(t, summarize(t, f.answer(conn).events()...).used, 100)
	listens() // a load balancer may still be passing the end on
	_ = conn.Close()
	wantSame(t, <-shut, nil)
}

// cutStream returns the body and the cursor that resume a stream, whose gateway has gone.
func cutStream(c *cluster) (body, cursor string) {
	lost := c.front()
	body = ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	cursor = lost.post(body).Header.Get(startHeader)
	lost.gateway.Close()
	await(c.t, "its name to end", func() bool {
		entries, err := c.node.Directory.List(c.t.Context(), "gateway/")
		return err == nil && len(entries) == 0
	})
	return body, cursor
}

func TestTheLastDrainingGatewayTakesAnothersStream(t *testing.T) {
	c := newCluster(t).start(1)
	release := c.holdAt(1)
	body, cursor := cutStream(c)
	f := c.front()
	f.post(ask(`"prompt":"hi","stream":true`))
	f.gateway.Drain()
	rest := f.post(body, cursorHeader, cursor)
	release()
	wantSame(t, len(rest.events()), 8+2)
}

func TestADrainOutlastsTheNameOfAGatewayWhoseStreamItRefused(t *testing.T) {
	c := newCluster(t).start(1)
	release := c.holdAt(1)
	lost, f := c.front(), c.front()
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	cursor := lost.post(body).Header.Get(startHeader)
	own := f.post(ask(`"prompt":"hi","max_tokens":2,"stream":true`))
	f.gateway.Drain()
	f.post(body, cursorHeader, cursor).wantError(http.StatusServiceUnavailable, "draining")
	lost.gateway.Close()
	release()
	own.events()
	var rest response
	await(t, "the resume to be taken", func() bool {
		time.Sleep(100 * time.Millisecond)
		rest = f.post(body, cursorHeader, cursor)
		return rest.StatusCode == http.StatusOK
	})
	wantSame(t, len(rest.events()), 8+2)
}

// The other gateway is still listed, as a dead one is for as long as its lease.
func TestADrainTakesAResumeThatNoOtherGatewayHasTaken(t *testing.T) {
	c := newCluster(t).start(1)
	release := c.holdAt(1)
	defer release()
	listed, f := c.front(), c.front()
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	cursor := listed.post(body).Header.Get(startHeader)
	f.post(ask(`"prompt":"hi","max_tokens":2,"stream":true`))
	f.gateway.Drain()
	f.post(body, cursorHeader, cursor).wantError(http.StatusServiceUnavailable, "draining")
	wantSame(t, f.post(body, cursorHeader, cursor).StatusCode, http.StatusOK)
}

func TestADrainWaitsForAResumeThatIsBeingRead(t *testing.T) {
	c := newCluster(t).start(1)
	body, cursor := cutStream(c)
	f := c.front()
	conn := f.dial(fmt.Sprintf("POST /v1/completions HTTP/1.1\r\nHost: localhost\r\n%s: %s\r\nContent-Length: %d\r\n\r\n", cursorHeader, cursor, len(body)))
	pulse := bufio.NewScanner(f.get("/pulse").Body)
	await(t, "the pulse to tell of the request", func() bool { return pulse.Scan() && strings.Contains(pulse.Text(), `"waited":`) })
	f.gateway.Drain()
	time.Sleep(500 * time.Millisecond) // an idle gateway leaves sooner
	_, _ = io.WriteString(conn, body)
	wantSame(t, len(f.answer(conn).events()), 8+2)
}

func TestADrainGivesALoadBalancerTimeToFindTheOnlyOtherGateway(t *testing.T) {
	c := newCluster(t).start(1)
	start := func() *baton.Gateway {
		gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: c.node, Model: c.model, Index: baton.AnyFree, BalancerDelay: time.Hour})
		wantSame(t, err, nil)
		t.Cleanup(gateway.Close)
		return gateway
	}
	old, young := start(), start()
	time.Sleep(time.Second) // for the directory's news
	old.Drain()
	young.Drain()
	wantSame(t, old.Pulse().Draining, false)
	wantSame(t, young.Pulse().Draining, true)
	await(t, "the old one to drain, now that there is nobody to wait for", func() bool { return old.Pulse().Draining })
}

type nextVersion struct{ model.Model }

func (m nextVersion) Spec() model.Spec {
	spec := m.Model.Spec()
	spec.Settings += " next"
	return spec
}

func TestADrainGivesALoadBalancerTimeToFindAnotherVersion(t *testing.T) {
	c := newCluster(t).start(1)
	start := func(m model.Model) *baton.Gateway {
		gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: c.node, Model: m, Index: baton.AnyFree, BalancerDelay: time.Hour})
		wantSame(t, err, nil)
		t.Cleanup(gateway.Close)
		return gateway
	}
	old, upgraded := start(c.model), start(nextVersion{c.model})
	time.Sleep(time.Second) // for the directory's news
	old.Drain()
	wantSame(t, old.Pulse().Draining, false)
	upgraded.Drain()
	await(t, "the old one to drain, now that there is nobody to wait for", func() bool { return old.Pulse().Draining })
}

func TestThePulseTellsGatewaysApart(t *testing.T) {
	c := newCluster(t).start(1)
	one, other := c.front(), c.front()
	process := func(f *front) string { return f.get("/pulse").Header.Get(processHeader) }
	first := process(one)
	wantSame(t, process(one), first)
	wantSame(t, process(other) == first, false)
}

// Otherwise clients that move from gateway to gateway would keep it running for ever.
func TestADrainingGatewayLeavesAnothersStreamToOneThatServes(t *testing.T) {
	c := newCluster(t).start(1)
	release := c.holdAt(1)
	defer release()
	serving, f := c.front(), c.front()
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	anothers := serving.post(body).Header.Get(startHeader)
	own := f.post(body, startHeader, "stay").Header.Get(startHeader)
	f.gateway.Drain()
	f.post(body, cursorHeader, anothers).wantError(http.StatusServiceUnavailable, "draining")
	wantSame(t, f.post(body, cursorHeader, own).StatusCode, http.StatusOK)
}

func TestADrainLastsUntilASlowClientHasReadAll(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	answer, _ := c.reference("Hi", 100)
	c.tokenizer = wordy{c.tokenizer, answer}
	f := c.front()
	conn := f.dial(postOf(ask(everything + `,"max_tokens":100`)))
	await(t, "the generation to end unread", func() bool { return f.gateway.Stats().Completed == 1 })
	left := make(chan error, 1)
	f.gateway.Drain()
	go func() { left <- f.gateway.Wait() }()
	await(t, "the client to be found behind", func() bool {
		f.connections.replies.mu.Lock()
		defer f.connections.replies.mu.Unlock()
		return slices.ContainsFunc(slices.Collect(maps.Keys(f.connections.replies.conns)), func(c *connection) bool { return c.behind.Load() })
	})
	wantSame(t, summarize(t, f.answer(conn).events()...).used, 100)
	if time.Sleep(300 * time.Millisecond); len(left) > 0 {
		t.Error("the gateway has left while a load balancer may still be passing the end on")
	}
	_ = conn.Close()
	await(t, "the gateway to leave", func() bool { return len(left) > 0 })
}

func TestAServerAnswersUntilALoadBalancerHasNoticedItsEnd(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	var checked time.Time
	await(t, "the check to pass", func() bool {
		checked = time.Now()
		return f.get("/ready").StatusCode == http.StatusOK
	})
	conn := f.dial(postOf(ask(`"prompt":"hi","max_tokens":1`)))
	f.answer(conn).body()
	shut := make(chan error, 1)
	go func() { shut <- f.Shutdown(t.Context()) }()
	_, _ = io.Copy(io.Discard, conn)
	if open := time.Since(checked); open < 2*time.Second {
		t.Errorf("a connection that might be reused was closed %v after a check had passed", open)
	}
	wantSame(t, <-shut, nil)
}
