package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
)

const (
	streams = 12
	// promisedWait is the longest wait for a token while a healthy peer exists.
	promisedWait = 5 * time.Second
)

// expectations say what clients may see besides right tokens, promptly, from one gateway.
type expectations struct {
	// resumes lets a stream go on at another gateway, and handOffs only if its own is no longer ready.
	resumes, handOffs bool
	// outage lets streams wait, and new requests be refused.
	outage bool
	// chat sends chats with seeded sampling, in place of prompts.
	chat   bool
	apiKey string
}

// traffic is a number of clients that each send a request as soon as their last has completed.
// Each checks its tokens against a failure-free run, and fails the test for anything unexpected.
type traffic struct {
	t      *testing.T
	model  model.Model
	client *client.Client
	expect expectations
	lags   *lags

	clients   sync.WaitGroup
	ending    atomic.Bool
	completed [streams]atomic.Int64
	resumes   atomic.Int64
}

// startTraffic returns once every client has had a token.
func startTraffic(t *testing.T, m model.Model, urls []string, expect expectations) *traffic {
	t.Helper()
	tr := &traffic{t: t, model: m, expect: expect, lags: watchLags(t, urls)}
	tr.client = newClient(t, urls, expect, func(config *client.Config) {
		if !expect.resumes {
			config.HTTPClient = &http.Client{Transport: departures{&http.Transport{MaxIdleConnsPerHost: streams}}}
			t.Cleanup(config.HTTPClient.CloseIdleConnections)
		}
	})
	t.Cleanup(tr.clients.Wait) // t.Context has ended by then
	var started sync.WaitGroup
	started.Add(streams)
	for i := range streams {
		tr.clients.Go(func() {
			running := sync.OnceFunc(started.Done)
			defer running()
			tr.keepAsking(i, running)
		})
	}
	started.Wait()
	return tr
}

func newClient(t *testing.T, urls []string, expect expectations, changes ...func(*client.Config)) *client.Client {
	t.Helper()
	config := client.Config{URLs: urls, APIKey: expect.apiKey}
	if !expect.resumes {
		config.Silence = patience
	}
	for _, change := range changes {
		change(&config)
	}
	c, err := client.New(config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func (tr *traffic) keepAsking(i int, onToken func()) {
	for !tr.ending.Load() {
		// Lengths differ, so that a fault finds generations at every point of their lives.
		prompt := fmt.Sprint("client ", i, " request ", tr.completed[i].Load(), strings.Repeat(" and so on", i*i))
		request := plain(prompt, 30+5*i)
		if tr.expect.chat {
			request = client.Request{
				Model: tr.model.Spec().Name, Messages: []model.Message{{Role: "user", Content: prompt[:18]}}, MaxTokens: 30 + i,
				Sampling: &model.Sampling{Temperature: 0.8, TopP: 0.9, Seed: uint64(1 + i)},
			}
		}
		err := tr.ask(request, onToken)
		_, refused := errors.AsType[*client.Refusal](err)
		switch {
		case tr.t.Context().Err() != nil:
			return
		case refused && tr.expect.outage:
			time.Sleep(100 * time.Millisecond)
		case err != nil:
			tr.t.Errorf("%s client %d: %v", time.Now().Format(time.StampMilli), i, err)
			return
		default:
			tr.completed[i].Add(1)
		}
	}
}

func (tr *traffic) ask(request client.Request, onToken func()) error {
	ctx, cancel := context.WithTimeout(tr.t.Context(), patience)
	defer cancel()
	var departed atomic.Int32
	stream, err := tr.client.Generate(context.WithValue(ctx, departures{}, &departed), request)
	if err != nil {
		return err
	}
	defer stream.Close()
	url, resumes := stream.URL(), 0
	for last := time.Now(); stream.Next(); last = time.Now() {
		if stream.Resumes() > resumes && !tr.mayLeave(url, &departed) {
			return fmt.Errorf("%s lost its connection to a gateway that neither drains nor lags", stream.ID())
		}
		url, resumes = stream.URL(), stream.Resumes()
		if wait := time.Since(last); wait > promisedWait && !tr.expect.outage {
			return fmt.Errorf("%s: token %d took %v", stream.ID(), len(stream.Seen()), wait)
		}
		onToken()
	}
	tr.resumes.Add(int64(stream.Resumes()))
	switch {
	case stream.Err() != nil:
		return fmt.Errorf("%s after %d tokens: %w", stream.ID(), len(stream.Seen()), stream.Err())
	case stream.Resumes() > resumes && !tr.mayLeave(url, &departed):
		return fmt.Errorf("%s lost its connection after its last token", stream.ID())
	}
	return checkTokens(tr.model, request, stream.Seen())
}

// mayLeave reports whether a stream had a right to go on elsewhere than at a gateway.
func (tr *traffic) mayLeave(url string, departed *atomic.Int32) bool {
	chose := departed.Swap(0) > 0
	return tr.expect.resumes || tr.expect.handOffs && checkReady(url) != nil || chose && tr.lags.lagged(url)
}

func plain(prompt string, length int) client.Request {
	return client.Request{Model: "fake", Prompt: prompt, MaxTokens: length}
}

// checkTokens compares tokens with those of a failure-free run.
func checkTokens(m model.Model, request client.Request, got []model.Token) error {
	tokenizer := m.(model.Tokenizer)
	prompt, sampling := tokenizer.Encode(request.Prompt), model.Sampling{}
	if request.Messages != nil {
		prompt, sampling = tokenizer.EncodeChat(request.Messages), *request.Sampling
	}
	want, err := model.Run(m, prompt, request.MaxTokens, sampling)
	if err == nil && !slices.Equal(got, want) {
		err = fmt.Errorf("got tokens %v, but a failure-free run gives %v", got, want)
	}
	return err
}

// round returns once every generation that is running now has completed.
func (tr *traffic) round() {
	tr.t.Helper()
	var before [streams]int64
	for i := range before {
		before[i] = tr.completed[i].Load()
	}
	eventually(tr.t, func() error {
		if tr.t.Failed() {
			tr.t.FailNow()
		}
		for i := range before {
			if tr.completed[i].Load() == before[i] {
				return fmt.Errorf("client %d has completed no request", i)
			}
		}
		return nil
	})
}

// finish lets every running generation complete, and starts no more.
func (tr *traffic) finish() {
	tr.ending.Store(true)
	tr.clients.Wait()
}

// endless is the length of a generation that outlasts any test.
const endless = 100_000

// open starts one generation, and returns once it has given a token.
func open(t *testing.T, c *client.Client, prompt string, length int) *client.Stream {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	stream, err := c.Generate(ctx, plain(prompt, length))
	must(t, err)
	t.Cleanup(stream.Close)
	if !stream.Next() {
		t.Fatalf("no first token: %v", stream.Err())
	}
	return stream
}

// rest reads a stream to its end.
func rest(stream *client.Stream) error {
	for {
		if !stream.Next() {
			return stream.Err()
		}
	}
}

// completes reads the rest of a stream, which must equal a failure-free run.
func completes(t *testing.T, stream *client.Stream, prompt string, length int) {
	t.Helper()
	must(t, rest(stream))
	must(t, checkTokens(fakeModel, plain(prompt, length), stream.Seen()))
}

// awaitRefusal waits until new requests are refused for the given reason.
func awaitRefusal(t *testing.T, c *client.Client, code string) {
	t.Helper()
	eventually(t, func() error {
		stream, err := c.Generate(t.Context(), plain("anyone there?", 1))
		if err == nil {
			stream.Close()
		}
		refusal, ok := errors.AsType[*client.Refusal](err)
		if !ok || refusal.Status != http.StatusServiceUnavailable || refusal.Code != code || refusal.RetryAfter == 0 {
			return fmt.Errorf("got %s, want a 503 with %s and Retry-After", fmt.Sprint(err), code)
		}
		return nil
	})
}

// awaitReady waits until each gateway would accept a request.
func awaitReady(t *testing.T, urls ...string) {
	t.Helper()
	for _, url := range urls {
		eventually(t, func() error { return checkReady(url) })
	}
}

func checkReady(url string) error {
	reply, err := http.Get(url + "/ready")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s/ready: %s", url, reply.Status)
	}
	return nil
}
