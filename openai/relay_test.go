package openai

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
)

const resumableEight = `"prompt":"hi","max_tokens":8,"stream":true,"resumable":true`

// upgraded starts another version of the model in the same directory, and returns its gateway.
func (c *cluster) upgraded(beside *front) *front {
	c.t.Helper()
	m, err := fake.New(fake.Config{Stages: 2, StateBytes: 64, ActivationBytes: 32})
	if err != nil {
		c.t.Fatal(err)
	}
	f := (&cluster{t: c.t, node: c.node, model: m, tokenizer: m}).start(1).front()
	cursor := beside.post(ask(`"max_tokens":1,"stream":true,"resumable":true`)).Header.Get(startHeader)
	await(c.t, "it to see the old version", func() bool { return len(f.gateway.GatewaysFor(cursor, "")) > 0 })
	return f
}

// bothWays runs a test with gateways that reach each other by their URLs, and with ones that need a tunnel.
func bothWays(t *testing.T, test func(*testing.T, *cluster)) {
	t.Helper()
	t.Parallel()
	for name, url := range map[string]string{"direct": "", "tunnel": "http://0.0.0.0:1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t).start(1)
			c.url = url
			test(t, c)
		})
	}
}

func TestAResumeIsPassedOnToItsOwnVersion(t *testing.T) { bothWays(t, passOnToItsOwnVersion) }

func passOnToItsOwnVersion(t *testing.T, c *cluster) {
	t.Helper()
	_, leaving := c.front(), c.front()
	newer := c.upgraded(leaving)
	tokens, texts := c.reference("hi", 8)
	release := c.holdAt(len("hi") + 2)
	before := leaving.gateway.Stats().Tokens
	first := leaving.post(ask(resumableEight))
	await(t, "three tokens", func() bool { return leaving.gateway.Stats().Tokens >= before+3 })
	leaving.gateway.Drain()
	cursors := first.cursorsUntilCut()
	seen := len(cursors)

	// A load balancer does not send so large a body twice.
	body := askf(resumableEight+`,"seen_token_ids":%v`+strings.Repeat(" ", 4*smallBody), tokens[:seen])
	rest := newer.post(body, cursorHeader, cursors[seen-1])
	wantSame(t, rest.Header.Get(requestIDHeader), first.Header.Get(requestIDHeader))
	wantSame(t, newer.Stats().BodyBytes, 0)
	newer.gateway.Drain()
	left := make(chan error, 1)
	go func() { left <- newer.gateway.Wait() }()
	select {
	case err := <-left:
		t.Fatalf("a drain ended with %v, and did not wait for the stream that it passes on", err)
	case <-time.After(200 * time.Millisecond):
	}
	release()
	wantSame(t, summarize(t, rest.events()[:8-seen]...).text, strings.Join(texts[seen:], ""))
	wantSame(t, <-left, nil)
}

func TestAStreamThatWasPassedOnIsCutAndCancelledLikeAnother(t *testing.T) {
	bothWays(t, cutAndCancelWhatWasPassedOn)
}

func cutAndCancelWhatWasPassedOn(t *testing.T, c *cluster) {
	t.Helper()
	old := c.front()
	newer := c.upgraded(old)
	defer c.holdAt(len("hi") + 2)()
	resume := func() response {
		first := old.post(ask(resumableEight))
		_ = first.Body.Close()
		await(t, "the hang-up", func() bool { return old.gateway.Pulse().Live == 0 })
		rest := newer.post(ask(resumableEight), cursorHeader, first.Header.Get(startHeader))
		wantSame(t, rest.StatusCode, http.StatusOK)
		return rest
	}
	_ = resume().Body.Close()
	await(t, "the hang-up to be passed on", func() bool { return old.gateway.Pulse().Live == 0 })

	rest := resume()
	_ = old.http.Close()
	if _, err := io.ReadAll(rest.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the cut came as %v", err)
	}
}

func TestAResumeThatNoOtherGatewayTakesIsAnsweredHere(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	readings := make(chan baton.Pulse)
	defer close(readings)
	frozen := c.front(func(s *Server) { s.pulses.read = func() baton.Pulse { return <-readings } })
	newer := c.upgraded(frozen)
	first := frozen.post(ask(resumableEight))
	_, _ = bufio.NewReader(first.Body).ReadString('\n')
	cursor := first.Header.Get(startHeader)
	newer.post(ask(resumableEight), cursorHeader, cursor).wantError(http.StatusConflict, "other_model")

	c.front()
	await(t, "it to see both", func() bool { return len(newer.gateway.GatewaysFor(cursor, "")) == 2 })
	newer.post(ask(resumableEight), cursorHeader, cursor, relayedHeader, "1").wantError(http.StatusConflict, "other_model")
	newer.post(ask(resumableEight+`,"seed":1`), cursorHeader, cursor).wantError(http.StatusConflict, "other_model")
}

// freezable is a gateway whose pulse stops when frozen is closed.
func (c *cluster) freezable(change func(*Server)) (f *front, frozen chan struct{}) {
	frozen = make(chan struct{})
	return c.front(change, func(s *Server) {
		read := s.pulses.read
		s.pulses.read = func() baton.Pulse {
			select {
			case <-frozen:
				<-c.t.Context().Done()
			default:
			}
			return read()
		}
	}), frozen
}

func TestAResumeDoesNotWaitForAGatewayThatFreezesUnderIt(t *testing.T) {
	t.Parallel()
	for _, answers := range []bool{false, true} {
		t.Run(fmt.Sprint("answers=", answers), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t).start(1)
			arrived := make(chan struct{})
			old, frozen := c.freezable(func(s *Server) {
				serve := s.http.Handler
				s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.Header.Get(relayedHeader) == "" {
						serve.ServeHTTP(w, r)
						return
					}
					_, _ = io.Copy(io.Discard, r.Body)
					if answers {
						_ = http.NewResponseController(w).Flush()
					}
					close(arrived)
					select {
					case <-r.Context().Done():
					case <-time.After(15 * time.Second):
					}
				})
			})
			newer := c.upgraded(old)
			cursor := old.post(ask(resumableEight)).Header.Get(startHeader)
			var patient atomic.Bool
			go func() {
				<-arrived
				time.Sleep(relayPulseTime + 3*pulseInterval)
				patient.Store(true)
				close(frozen)
			}()
			rest := newer.post(ask(resumableEight), cursorHeader, cursor)
			if !answers {
				rest.wantError(http.StatusConflict, "other_model")
			} else if _, err := io.ReadAll(rest.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("the stream ended with %v, and was not cut", err)
			}
			if !patient.Load() {
				t.Error("it gave up on a gateway that had a pulse")
			}
			wantSame(t, newer.arrivals.longestWait(), 0)
		})
	}
}

func TestResumesThatArePassedOnShareOnePulse(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	old := c.front()
	newer := c.upgraded(old)
	listeners := func() int {
		old.connections.pulses.mu.Lock()
		defer old.connections.pulses.mu.Unlock()
		return old.connections.pulses.count
	}
	release := c.holdAt(len("hi") + 2)
	var streams []response
	for range 3 {
		cursor := old.post(ask(resumableEight)).Header.Get(startHeader)
		streams = append(streams, newer.post(ask(resumableEight), cursorHeader, cursor))
	}
	await(t, "one listener", func() bool { return listeners() == 1 })
	release()
	for _, rest := range streams {
		wantSame(t, len(rest.events()), 8+2)
	}
	await(t, "it to leave", func() bool { return listeners() == 0 })
}

// withOlderPass gives a cursor the pass that a027db7 would have.
func withOlderPass(t *testing.T, cursor, key string) string {
	t.Helper()
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	wantSame(t, err, nil)
	signer := hmac.New(sha256.New, []byte("secret"))
	_, _ = fmt.Fprintf(signer, "pass %x %q", raw[:21], newAccount(Key{Secret: key}, nil).client)
	copy(raw[len(raw)-4:], signer.Sum(nil))
	return base64.RawURLEncoding.EncodeToString(raw)
}

func TestARevokedKeysResumeOfTheLastReleaseIsOnlyPassedOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	old, same := c.front(), c.front()
	newer := c.upgraded(old)
	wantSame(t, errors.Join(old.SetKeys([]Key{{Secret: "gone"}}), same.SetKeys([]Key{{Secret: "kept"}}), newer.SetKeys([]Key{{Secret: "kept"}})), nil)
	cursor := withOlderPass(t, old.post(ask(resumableEight), "Authorization", "Bearer gone").Header.Get(startHeader), "gone")
	await(t, "it to see both", func() bool { return len(newer.gateway.GatewaysFor(cursor, "")) == 2 })

	rest := newer.post(ask(resumableEight), cursorHeader, cursor, "Authorization", "Bearer gone")
	wantSame(t, rest.StatusCode, http.StatusOK)
	wantSame(t, len(rest.events()), 8+2)
	newer.post(ask(resumableEight), cursorHeader, cursor, "Authorization", "Bearer other").wantError(http.StatusUnauthorized, "invalid_api_key")
	// That pass does not name its cluster, so it is no proof here.
	same.post(ask(resumableEight), cursorHeader, cursor, "Authorization", "Bearer gone").wantError(http.StatusUnauthorized, "invalid_api_key")
}
