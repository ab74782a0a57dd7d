package resume

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/model"
)

// fake is a gateway for a synctest bubble, in which time is exact. Its tokens count up from 0.
type fake struct {
	mu         sync.Mutex
	awake      chan struct{} // closed unless frozen
	beat       beat
	protocol   string
	process    string
	dead       bool
	noPulse    bool
	status     int // the answer to every post, unless 0
	code       string
	gap        time.Duration // between tokens
	posts      int
	refusedFor int // by their senders, as posts have said
	cursors    []string
	firsts     int  // posts that said that they were a first try
	stays      bool // what the last post asked of a drain
	sessions   []*io.PipeWriter
	cells      []string // that each post named
	sendsTo    string   // the cell to which it sends posts that name one, unless ""

	answersAfter time.Duration      // for each post
	queuesUntil  chan struct{}      // the next post waits for this, and then loses its connection
	late         time.Duration      // is added to every stream's gap
	latePost     int                // if not 0, only that post's stream is late
	heldUntil    map[bool]time.Time // see hold
	cutsAfter    time.Duration      // how long each stream lasts, unless 0
}

const streamTokens = 20

func newFake() *fake {
	f := &fake{awake: make(chan struct{}), beat: beat{Ready: true, Serving: true}, gap: 100 * time.Millisecond}
	close(f.awake)
	return f
}

// with reads or changes the fake.
func (f *fake) with(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) postCount() (posts int) {
	f.with(func() { posts = f.posts })
	return posts
}

func (f *fake) refuse(status int, code string) { f.with(func() { f.status, f.code = status, code }) }
func (f *fake) freeze()                        { f.with(func() { f.awake = make(chan struct{}) }) }
func (f *fake) thaw()                          { f.with(func() { close(f.awake) }) }

// hold delays the pulse, or else all tokens.
func (f *fake) hold(pulse bool, d time.Duration) {
	f.with(func() { f.heldUntil = map[bool]time.Time{pulse: time.Now().Add(d)} })
}

func (f *fake) awaitHeld(ctx context.Context, pulse bool) {
	var until time.Time
	f.with(func() { until = f.heldUntil[pulse] })
	sleep(ctx, time.Until(until), nil)
}

func (f *fake) kill() {
	f.with(func() {
		f.dead = true
		for _, body := range f.sessions {
			body.CloseWithError(io.ErrUnexpectedEOF)
		}
	})
}

// wait sleeps, and then waits out a freeze. It returns false if the client has hung up.
func (f *fake) wait(ctx context.Context, pause time.Duration) bool {
	sleep(ctx, pause, nil)
	var awake chan struct{}
	f.with(func() { awake = f.awake })
	select {
	case <-awake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (f *fake) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, pulse := r.Context(), r.URL.Path == "/pulse"
	if !f.wait(ctx, time.Millisecond) {
		return nil, context.Cause(ctx)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	answer := func(status int) (*http.Response, error) {
		text := fmt.Sprintf(`{"error":{"code":%q,"message":"no"}}`, f.code)
		header := http.Header{}
		if status == http.StatusUnprocessableEntity {
			header.Set("X-Should-Retry", "false")
		}
		header.Set(ticket.CellHeader, f.sendsTo)
		return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader(text))}, nil
	}
	switch {
	case f.dead:
		return nil, syscall.ECONNREFUSED
	case pulse && f.noPulse:
		return answer(http.StatusNotFound)
	case !pulse:
		f.posts++
		if !f.queue(ctx) {
			return nil, io.ErrUnexpectedEOF
		}
		refusals, _ := strconv.Atoi(r.Header.Get(RefusedHeader))
		f.refusedFor += refusals
		f.firsts += len(r.Header[ticket.FirstHeader])
		f.stays = r.Header.Get(StartHeader) == "stay"
		f.cursors = append(f.cursors, r.Header.Get(CursorHeader))
		f.cells = append(f.cells, r.Header.Get(ticket.CellHeader))
		if f.sendsTo != "" && r.Header.Get(ticket.CellHeader) != "" {
			return answer(http.StatusMisdirectedRequest)
		}
		if f.status != 0 {
			return answer(f.status)
		}
	}
	body, writer := io.Pipe()
	f.sessions = append(f.sessions, writer)
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	if pulse {
		go f.sendBeats(ctx, writer)
	} else {
		go f.sendTokens(r, writer, f.gap, f.posts)
		if f.cutsAfter > 0 {
			time.AfterFunc(f.cutsAfter, func() { writer.CloseWithError(io.ErrUnexpectedEOF) })
		}
	}
	header := http.Header{StartHeader: {"start"}, "Baton-Protocol": {f.protocol}, processHeader: {f.process}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body}, nil
}

// queue keeps a post waiting, and reports whether it is to be answered. The caller holds the lock.
func (f *fake) queue(ctx context.Context) bool {
	lost, wait := f.queuesUntil, f.answersAfter
	if lost == nil && wait == 0 {
		return true
	}
	f.queuesUntil = nil
	f.mu.Unlock()
	defer f.mu.Lock()
	if sleep(ctx, wait, nil); lost != nil {
		<-lost
	}
	return lost == nil
}

func (f *fake) sendBeats(ctx context.Context, w io.Writer) {
	for ok := true; ok; ok = f.wait(ctx, tick) {
		f.awaitHeld(ctx, true)
		var b beat
		f.with(func() { b = f.beat })
		_ = json.NewEncoder(w).Encode(b)
	}
}

func (f *fake) sendTokens(r *http.Request, w io.WriteCloser, gap time.Duration, post int) {
	var request struct {
		Seen []int `json:"seen_token_ids"`
	}
	_ = json.NewDecoder(r.Body).Decode(&request)
	for token := len(request.Seen); token < streamTokens; token++ {
		left := gap
		f.with(func() {
			if f.latePost == 0 || f.latePost == post {
				left += f.late
			}
		})
		for ; left > 0; left -= time.Second {
			if !f.wait(r.Context(), min(left, time.Second)) {
				return
			}
			f.awaitHeld(r.Context(), false)
			fmt.Fprint(w, ": keep-alive\n")
		}
		fmt.Fprintf(w, "id: c%d\ndata: {\"choices\":[{\"index\":0,\"token_ids\":[%[1]d]}]}\n\n", token)
	}
	fmt.Fprint(w, "data: [DONE]\n\n")
	_ = w.Close()
}

// routes sends each request to the gateway that its host stands for.
type routes map[string]func(*http.Request) *fake

func (routes routes) RoundTrip(r *http.Request) (*http.Response, error) {
	return routes[r.URL.Host](r).RoundTrip(r)
}

func direct(gateways ...*fake) routes {
	all := routes{}
	for i, f := range gateways {
		all[fmt.Sprint("gateway", i)] = func(*http.Request) *fake { return f }
	}
	return all
}

// newPool returns a pool that has heard the first beats.
func newPool(t *testing.T, routes routes) *Pool {
	t.Helper()
	return newPoolWith(t, routes, Config{})
}

func newPoolWith(t *testing.T, routes routes, config Config) *Pool {
	t.Helper()
	config.HTTPClient = &http.Client{Transport: routes}
	for host := range routes {
		config.URLs = append(config.URLs, "http://"+host)
	}
	p, err := NewPool(config)
	if err != nil {
		t.Fatal(err)
	}
	release := p.Hold()
	t.Cleanup(func() {
		release()
		p.Close()
	})
	time.Sleep(time.Second)
	return p
}

func tryOpen(t *testing.T, p *Pool) (*Stream, error) {
	s, err := p.Open(t.Context(), Generation{Path: "/v1/completions", Header: http.Header{}, Body: []byte(`{"model":"fake"}`)})
	if err == nil {
		t.Cleanup(s.Close)
	}
	return s, err
}

func open(t *testing.T, p *Pool) *Stream {
	t.Helper()
	s, err := tryOpen(t, p)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// openAt opens a stream at one gateway, by making it the least loaded.
func openAt(t *testing.T, p *Pool, others ...*fake) *Stream {
	t.Helper()
	for _, f := range others {
		f.with(func() { f.beat.Live = 100 })
	}
	time.Sleep(2 * tick)
	return open(t, p)
}

// drain reads a stream to its end, and returns the longest wait for a token or for that end.
func drain(s *Stream) (longest time.Duration, err error) {
	for last := time.Now(); err == nil; {
		var event Event
		if event, err = s.Next(); event.HasToken || err != nil {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
	}
	return longest, err
}

// wantWhole checks that a stream completes with each token once, and returns its longest wait.
func wantWhole(t *testing.T, s *Stream, resumes int) time.Duration {
	t.Helper()
	longest, err := drain(s)
	var want []model.Token
	for token := range model.Token(streamTokens) {
		want = append(want, token)
	}
	if !errors.Is(err, io.EOF) || !slices.Equal(s.Seen(), want) || s.Resumes() != resumes {
		t.Errorf("got %v after %d resumes, with %v; want the whole stream after %d", err, s.Resumes(), s.Seen(), resumes)
	}
	return longest
}

func wantBetween(t *testing.T, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("waited %v, want %v to %v", got, least, most)
	}
}
