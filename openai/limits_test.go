package openai

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

func TestAFloodOfInvalidRequestsDisturbsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	before := f.gateway.Holders()
	var flood sync.WaitGroup
	for range 8 {
		flood.Go(func() {
			for body := range badRequests {
				if status := f.post(body).StatusCode; status/100 != 4 {
					t.Errorf("%.100s: got HTTP %d", body, status)
				}
				_, _ = io.Copy(io.Discard, f.dial("\x16\x03\x01 garbage\r\n\r\n"))
			}
		})
	}
	tokens, _ := c.reference("Hi", 200)
	for range 5 {
		wantSame(t, summarize(t, f.post(ask(everything+`,"max_tokens":200`)).events()...).tokens, tokens)
	}
	flood.Wait()
	for i, holder := range f.gateway.Holders() {
		wantSame(t, []any{holder.Name, holder.Epoch}, []any{before[i].Name, before[i].Epoch})
	}
	wantSame(t, f.gateway.Stats().Accepted, 5)
}

func TestOversizedRequests(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	valid := ask(`"n":1`)
	f.post(valid + strings.Repeat(" ", f.bodies.limit-len(valid))).body()

	f.answer(f.dial(postHeader(f.bodies.limit+1))).wantError(http.StatusRequestEntityTooLarge, "request_too_large")
	unsized := io.MultiReader(strings.NewReader(strings.Repeat(" ", f.bodies.limit+1)))
	f.do(http.MethodPost, "/v1/completions", unsized).wantError(http.StatusRequestEntityTooLarge, "request_too_large")
	wantSame(t, f.get("/health", "Padding", strings.Repeat("x", 16<<10)).StatusCode, http.StatusRequestHeaderFieldsTooLarge)
}

func TestLargeBodiesShareABudget(t *testing.T) {
	t.Parallel()
	const budget = 8*smallBody - smallBody
	f := newCluster(t).start(1).front()
	memory := f.bodies.memory.common
	memory.Resize(budget)
	large := ask(`"n":1`) + strings.Repeat(" ", 5*smallBody)
	f.dial(postHeader(f.bodies.limit)) // reserves nothing
	f.post(large).body()

	if !memory.take(f.access.anonymous, budget-smallBody) {
		t.Fatal("the budget was not given back")
	}
	f.post(large).wantError(http.StatusTooManyRequests, "overloaded")
	f.post(ask(`"n":1`)).body()
	memory.give(f.access.anonymous, budget-smallBody)
	await(t, "the whole budget", func() bool { return f.Stats().BodyBytes == 0 })
}

func TestSlowSendersAreCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	release := c.holdAt(4)
	waiting := f.post(ask(everything))
	header, body := f.dial("POST /v1/completions HTTP/1.1\r\nHost:"), f.dial(postHeader(100)+"{")
	if _, err := io.ReadAll(header); err != nil {
		t.Errorf("an unfinished header was not cut off: %v", err)
	}
	f.answer(body).wantError(http.StatusRequestTimeout, "request_timeout")
	release()
	waiting.body() // the deadlines of a request do not apply to its reply
}

func TestAFullClusterIsStillReadyForKubernetes(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	c.maxGenerations = 1
	f := c.front()
	defer c.holdAt(2)()
	f.post(ask(`"stream":true`))
	f.get("/ready").wantError(http.StatusTooManyRequests, "overloaded")
	f.get("/readyz").body()
}

// wordy makes some tokens so long that a few hundred fill every buffer on the way to a client.
// The others stay short, since a cursor needs a digest of the whole vocabulary.
type wordy struct {
	model.Tokenizer
	long []model.Token
}

var longWord = strings.Repeat("x", 32<<10)

func (w wordy) AppendText(dst []byte, token model.Token) []byte {
	if !slices.Contains(w.long, token) {
		return w.Tokenizer.AppendText(dst, token)
	}
	return append(dst, longWord...)
}

func TestSlowReaders(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	answer, _ := c.reference("Hi", 300)
	c.tokenizer = wordy{c.tokenizer, answer}
	streamed, whole := postOf(ask(everything+`,"max_tokens":300`)), postOf(ask(`"max_tokens":300`))

	t.Run("a pause loses nothing, and a shutdown cuts those who have stopped as usual", func(t *testing.T) {
		t.Parallel()
		f := c.front(func(s *Server) { s.connections.stall.Store(int64(25 * time.Second)) }).in(t)
		paused := f.dial(streamed)
		f.dial(streamed)
		f.dial(whole)
		await(t, "the generations to end unread", func() bool { return f.gateway.Stats().Completed == 3 })
		shut := make(chan error, 1)
		go func() { shut <- f.Shutdown(t.Context()) }()
		time.Sleep(11 * time.Second)
		wantSame(t, summarize(t, f.answer(paused).events()...).used, 300)
		_ = paused.Close()
		select {
		case err := <-shut:
			wantSame(t, err, nil)
		case <-time.After(stallLimit / 2):
			t.Error("the shutdown is waiting for clients that have stopped reading")
		}
	})
	t.Run("a client that stops is cut off", func(t *testing.T) {
		t.Parallel()
		f := c.front(func(s *Server) { s.connections.stall.Store(int64(2 * time.Second)) }).in(t)
		stopped := f.answer(f.dial(streamed))
		await(t, "the connection to be closed", func() bool { return f.Stats().Connections == 0 })
		if _, err := io.Copy(io.Discard, stopped.Body); err == nil {
			t.Error("the body ended as if it were whole")
		}
	})
}

// Otherwise a load balancer takes a preempted stream's gateway for frozen.
func TestAPlainStreamThatWaitsSendsEmptyChunks(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front(func(s *Server) { s.connections.plainGap = 2 * timerGrain })
	defer c.holdAt(0)()
	lines := bufio.NewScanner(f.post(ask(`"stream":true`)).Body)
	for range 2 {
		lines.Scan()
		_, choices, _ := strings.Cut(lines.Text(), `"choices":`)
		wantSame(t, choices, `[{"index":0,"text":"","logprobs":null,"finish_reason":null}]}`)
		wantSame(t, lines.Scan() && lines.Text() == "", true)
	}
}
