package openai

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
)

// cursorsUntilCut reads a resumable stream that must be cut short with no error event.
func (r response) cursorsUntilCut() (cursors []string) {
	r.t.Helper()
	body, err := io.ReadAll(r.Body)
	if !errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(string(body), `"error"`) || len(body) > 0 && body[len(body)-1] != '\n' {
		r.t.Fatalf("the stream ended with %v after %.2000s", err, body)
	}
	for line := range strings.Lines(string(body)) {
		if cursor, ok := strings.CutPrefix(line, "id: "); ok {
			cursors = append(cursors, strings.TrimSpace(cursor))
		}
	}
	return cursors
}

func TestDrainingGatewayHandsOffOnlyResumableStreams(t *testing.T) {
	c := newCluster(t).start(1)
	staying, leaving := c.front(), c.front()
	tokens, texts := c.reference("hi", 8)
	release := c.holdAt(len("hi") + 2)
	const members = `"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`
	resumable := leaving.post(ask(members))
	await(t, "three tokens", func() bool { return leaving.gateway.Stats().Tokens == 3 })
	plain := leaving.post(ask(`"prompt":"hi","max_tokens":8,"stream":true`))

	leaving.gateway.Drain()
	cursors := resumable.cursorsUntilCut()
	if len(cursors) != 3 {
		t.Fatalf("got %d cursors for 3 tokens", len(cursors))
	}
	resume := askf(members+`,"seen_token_ids":%v`, tokens[:3])
	leaving.post(ask(members)).wantError(503, "draining")
	release()
	rest := staying.post(resume, "Last-Event-ID", cursors[2]).events()
	if len(rest) != 5+2 || !strings.Contains(rest[0], texts[3]) {
		t.Errorf("the rest is %q", rest)
	}
	if events := plain.events(); len(events) != 8+2 {
		t.Errorf("the plain stream is %q", events)
	}
}

func TestDrainingGatewayFinishesAStreamThatAsksToStay(t *testing.T) {
	c := newCluster(t).start(1)
	_, leaving := c.front(), c.front()
	release := c.holdAt(len("hi") + 2)
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	stays := leaving.post(body, startHeader, "stay")
	await(t, "three tokens", func() bool { return leaving.gateway.Stats().Tokens == 3 })
	goes := leaving.post(body, startHeader, "keep")
	leaving.gateway.Drain()
	goes.cursorsUntilCut()
	time.Sleep(600 * time.Millisecond) // longer than a hand-off
	release()
	wantSame(t, len(stays.events()), 8+2)
}

func TestLoneGatewayFinishesResumableStreams(t *testing.T) {
	c := newCluster(t).start(1)
	f := c.front()
	release := c.holdAt(len("hi") + 2)
	stream := f.post(ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`))
	await(t, "three tokens", func() bool { return f.gateway.Stats().Tokens == 3 })
	f.gateway.Drain()
	time.Sleep(200 * time.Millisecond) // long enough for a hand-off
	release()
	if events := stream.events(); len(events) != 8+2 {
		t.Errorf("the stream is %q", events)
	}
}

// withoutTime cuts the time out of a pulse's line, if that is the present.
func withoutTime(line string) string {
	line = regexp.MustCompile(`,"lag":\d+`).ReplaceAllString(line, "") // which a busy machine may add
	for now, ago := time.Now().Unix(), int64(0); ago < 60; ago++ {
		if before, after, found := strings.Cut(line, fmt.Sprint(`,"time":`, now-ago)); found {
			return before + after
		}
	}
	return "no present time in " + line
}

func TestPulseFollowsTheGateway(t *testing.T) {
	c := newCluster(t).start(1)
	f := c.front()
	lines := bufio.NewScanner(f.get("/pulse").Body)
	awaitLine := func(want string) {
		t.Helper()
		want = strings.TrimSuffix(want, "}") + `,"model":"` + f.gateway.Spec().Name + `","version":"` + f.gateway.ModelVersion() + `"}`
		await(t, want, func() bool { return lines.Scan() && withoutTime(lines.Text()) == want })
	}
	awaitLine(`{"ready":true,"serving":true,"draining":false,"live":0}`)
	defer c.holdAt(2)()
	f.post(ask(`"prompt":"hi","stream":true`))
	awaitLine(`{"ready":true,"serving":true,"draining":false,"live":1}`)
	f.gateway.Drain()
	awaitLine(`{"ready":false,"serving":false,"draining":true,"live":1}`)
}

func TestPulseIsSilentWhileTheGatewayIsStuck(t *testing.T) {
	readings := make(chan baton.Pulse)
	f := newCluster(t).front(func(s *Server) { s.pulses.read = func() baton.Pulse { return <-readings } })
	defer close(readings)
	conn := f.dial("GET /pulse HTTP/1.1\r\nHost: localhost\r\n\r\n")
	readings <- baton.Pulse{Live: 7}
	_ = conn.SetReadDeadline(time.Now().Add(10 * pulseInterval))
	want := `{"ready":false,"serving":false,"draining":false,"live":7,"model":"fake","version":"` + f.gateway.ModelVersion() + `"}`
	if body, _ := io.ReadAll(f.answer(conn).Body); withoutTime(string(body)) != want+"\n" {
		t.Errorf("one reading gave %q", body)
	}
}

func TestPulseTellsHowLongTokensWait(t *testing.T) {
	s := &Server{gateway: newCluster(t).front().gateway, writers: &writers{}}
	s.writers.otherWait.Store(int64(time.Hour))
	p := newPulses(s.gateway, s.gateway.Pulse, &s.arrivals)
	p.lag = s.lag
	if line := string(p.latest()); !strings.Contains(line, `"lag":3600000,`) {
		t.Errorf("got %q", line)
	}
}

func TestASlowStageIsNoLagOfItsGateway(t *testing.T) {
	const ms = time.Millisecond
	wantSame(t, ownLag(ms, 300*ms), 4*ms)
	wantSame(t, ownLag(15*ms, 40*ms), 40*ms)
}

func TestADrainWaitsForAFirstTokenOnlyIfTheClientHasNoCursor(t *testing.T) {
	c := newCluster(t).start(1)
	staying, leaving := c.front(), c.front()
	release := c.holdAt(1)
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	keeps, ignores := leaving.post(body, startHeader, "keep"), leaving.post(body)

	leaving.gateway.Drain()
	wantSame(t, len(keeps.cursorsUntilCut()), 0)
	wantSame(t, leaving.gateway.Pulse().Live, 1)
	rest := staying.post(body, cursorHeader, keeps.Header.Get(startHeader))
	wantSame(t, rest.Header.Get(requestIDHeader), keeps.Header.Get(requestIDHeader))
	release()
	wantSame(t, len(rest.events()), 8+2)
	_ = ignores.Body.Close()
}

func TestAFullGatewayTakesAsManyResumesAgain(t *testing.T) {
	c := newCluster(t).start(1)
	lost := c.front()
	c.maxGenerations = 1
	full := c.front()
	defer c.holdAt(1)()
	body := ask(`"prompt":"hi","stream":true,"resumable":true`)
	first, second := lost.post(body), lost.post(body)
	full.post(body)

	full.post(body).wantError(http.StatusTooManyRequests, "overloaded")
	wantSame(t, full.post(body, cursorHeader, first.Header.Get(startHeader)).StatusCode, http.StatusOK)
	full.post(body, cursorHeader, second.Header.Get(startHeader)).wantError(http.StatusTooManyRequests, "overloaded")
}

// A client needs about 450 ms to find that the other gateway has frozen.
func TestADrainWaitsForAClientThatTriesAFrozenGatewayFirst(t *testing.T) {
	c := newCluster(t).start(1)
	_, leaving := c.front(), c.front()
	release := c.holdAt(1)
	body := ask(`"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`)
	first := leaving.post(body, startHeader, "keep")
	began := time.Now()
	leaving.gateway.Drain()
	first.cursorsUntilCut()
	release()
	if err := leaving.gateway.Wait(); err != nil || time.Since(began) < 600*time.Millisecond {
		t.Errorf("it left after %v with %v", time.Since(began), err)
	}
}
