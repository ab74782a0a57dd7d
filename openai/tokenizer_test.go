package openai

import (
	"bufio"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/model"
)

// queued is a tokenizer whose calls wait as a test says.
type queued struct {
	model.Tokenizer
	wait  func(asker model.Asker, text string) error
	down  error
	asker model.Asker
}

func (q queued) Ready() error { return q.down }

func (q queued) For(_ context.Context, asker model.Asker) model.Tokenizer {
	q.asker = asker
	return q
}

func (q queued) TryEncodeChat(m []model.Message) ([]model.Token, error) { return q.EncodeChat(m), nil }

func (q queued) TryEncode(text string) (_ []model.Token, err error) {
	wait := func() { err = q.wait(q.asker, text) }
	if q.asker.Aside == nil {
		wait()
	} else {
		q.asker.Aside(wait)
	}
	return q.Encode("hi"), err
}

func TestABusyTokenizerRefusesOnlyNewRequests(t *testing.T) {
	c := newCluster(t).start(1)
	body, cursor := cutStream(c)
	c.tokenizer = queued{Tokenizer: c.tokenizer, wait: func(asker model.Asker, _ string) error {
		if asker.Accepted {
			return nil
		}
		return model.ErrBusy
	}}
	f := c.front()
	f.post(body).wantError(http.StatusTooManyRequests, "overloaded")
	wantSame(t, len(f.post(body, cursorHeader, cursor).events()), 8+2)
}

func TestAGatewayWithNoTokenizerIsNotReady(t *testing.T) {
	c := newCluster(t).start(1)
	c.tokenizer = queued{Tokenizer: c.tokenizer, down: model.ErrEngineLost}
	f := c.front()
	f.get("/ready").wantError(http.StatusServiceUnavailable, "no_tokenizer")
	f.get("/readyz").wantError(http.StatusServiceUnavailable, "no_tokenizer")
	f.get("/livez").body()
	line, _ := bufio.NewReader(f.get("/pulse").Body).ReadString('\n')
	wantSame(t, strings.HasPrefix(line, `{"ready":false,"serving":false`), true)
}

func TestALargeBodyHoldsNoTurnWhileItWaitsForTheTokenizer(t *testing.T) {
	c := newCluster(t).start(1)
	waiting := make(chan struct{}, turnsPerLane+1)
	c.tokenizer = queued{Tokenizer: c.tokenizer, wait: func(model.Asker, string) error {
		waiting <- struct{}{}
		<-t.Context().Done()
		return model.ErrBusy
	}}
	f := c.front()
	for range cap(waiting) {
		f.dial(postOf(askf(`"prompt":%v`, strings.Repeat("x", 2*smallBody))))
	}
	await(t, "all to reach the tokenizer", func() bool { return len(waiting) == cap(waiting) })
}

// stuckParser is a tokenizer whose parsers wait for the test's end.
type stuckParser struct {
	model.Tokenizer
	ctx context.Context
}

func (stuckParser) CheckFields(model.Fields) error { return nil }
func (stuckParser) Flush() ([]model.Delta, error)  { return nil, nil }
func (stuckParser) Close()                         {}

func (s stuckParser) EncodeRequest([]model.ChatMessage, model.Fields) ([]model.Token, error) {
	return s.Encode("hi"), nil
}

func (s stuckParser) NewParser([]model.Token, model.Fields) (model.Parser, error) { return s, nil }

func (s stuckParser) Parse([]model.Token) ([][]model.Delta, error) {
	<-s.ctx.Done()
	return nil, s.ctx.Err()
}

func TestAStreamThatWaitsForItsParserSendsComments(t *testing.T) {
	c := newCluster(t).start(1)
	ctx, cancel := context.WithTimeout(t.Context(), 30*keepAliveGap)
	defer cancel()
	c.tokenizer = stuckParser{c.tokenizer, ctx}
	lines := bufio.NewScanner(c.front().post(ask(chatHi + `,"stream":true,"resumable":true`)).Body)
	for comments := 0; comments < 2; {
		if !lines.Scan() {
			t.Fatal("the stream was silent until its parser failed")
		}
		comments += strings.Count(lines.Text(), ": keep-alive")
	}
}

// asked is a tokenizer that notes whether any call was for a stream that can move.
type asked struct {
	model.Tokenizer
	movable *atomic.Bool
}

func (asked) Ready() error { return nil }

func (a asked) For(_ context.Context, asker model.Asker) model.Tokenizer {
	a.movable.CompareAndSwap(false, asker.Movable)
	return a
}

func TestOnlyAResumableStreamThatNeedNotStayIsMovable(t *testing.T) {
	c := newCluster(t).start(1)
	var movable atomic.Bool
	c.tokenizer = asked{c.tokenizer, &movable}
	f := c.front()
	const stream = `"prompt":"hi","max_tokens":2,"stream":true`
	f.post(ask(stream)).events()
	f.post(ask(stream+`,"resumable":true`), startHeader, "stay").events()
	wantSame(t, movable.Load(), false)
	f.post(ask(stream + `,"resumable":true`)).events()
	wantSame(t, movable.Load(), true)
}

// mortal is a tokenizer whose engine can be down.
type mortal struct {
	model.Tokenizer
	down *atomic.Bool
}

func (m mortal) For(context.Context, model.Asker) model.Tokenizer { return m }

func (m mortal) Ready() error {
	if m.down.Load() {
		return model.ErrEngineLost
	}
	return nil
}

func TestAStreamIsStrandedOnlyWhileNoPeerServes(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	down.Store(true)
	c := newCluster(t).start(1)
	f := c.front()
	c.tokenizer = mortal{c.tokenizer, &down}
	c.front()
	await(t, "the peer to be known as down", f.peers.areDown)
	down.Store(false)
	await(t, "the peer to be known as serving", func() bool { return !f.peers.areDown() })
}
