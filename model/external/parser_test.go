package external_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// openParsing returns a model whose parsers give one delta for each call. The engine hangs up when survives says no.
func openParsing(t *testing.T, survives func(request byte, body []byte) bool) (*external.Model, model.Parser) {
	m := open(t, listen(t, func(request byte, body, reply []byte) []byte {
		switch {
		case !survives(request, body):
			return nil
		case request == 'D':
			return frame('d', []byte(`{"parses": true,`), reply[6:])
		case request == 'O':
			return frame('d', []byte{1})
		case request == 'P':
			return frame('d', u32(0, 0, 1), []byte("x"))
		}
		return reply
	}))
	return m, must(m.NewParser([]model.Token{1}, ""))
}

func wantDelta(t *testing.T, p model.Parser) {
	t.Helper()
	if deltas, err := p.Parse([]model.Token{2}); err != nil || len(deltas[0]) != 1 {
		t.Fatalf("got %v, %v", deltas, err)
	}
}

// awaitOwnEngine parses until a second engine has opened the parser.
func awaitOwnEngine(t *testing.T, parser model.Parser, engines *atomic.Int32) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); engines.Load() < 2; wantDelta(t, parser) {
		if time.Now().After(deadline) {
			t.Fatal("the parser has no engine of its own")
		}
	}
}

func TestAParserDoesNotWaitForAPrompt(t *testing.T) {
	var engines atomic.Int32
	began, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	m, parser := openParsing(t, func(request byte, _ []byte) bool {
		switch request {
		case 'O':
			engines.Add(1)
		case 'T':
			close(began)
			<-release
		}
		return true
	})
	awaitOwnEngine(t, parser, &engines)
	go m.Encode("slow")
	<-began
	wantDelta(t, parser)
	if engines.Load() != 2 {
		t.Error("the parser waited until the tokenizer was given up")
	}
}

func TestAParserOutlastsARestart(t *testing.T) {
	var down atomic.Bool
	var starts atomic.Int32
	m, parser := openParsing(t, func(request byte, _ []byte) bool {
		if down.Load() && request == 'D' && starts.Add(1) == 4 {
			down.Store(false)
		}
		return !down.Load()
	})
	down.Store(true)
	if _, err := m.TryEncode("hi"); !errors.Is(err, model.ErrEngineLost) || m.Ready() == nil {
		t.Errorf("a lost tokenizer gives %v, and its readiness is %v", err, m.Ready())
	}
	wantDelta(t, parser)
	if err := m.Ready(); err != nil {
		t.Error(err)
	}
}

func TestAReplyThatEndsEnginesFailsAlone(t *testing.T) {
	_, parser := openParsing(t, func(request byte, _ []byte) bool { return request != 'P' })
	if _, err := parser.Parse([]model.Token{2}); err == nil || errors.Is(err, model.ErrEngineLost) {
		t.Errorf("got %v, want an error that sends it to no other gateway", err)
	}
}

func TestAReplyThatEndsEnginesSlowlyIsNotPassedOn(t *testing.T) {
	m, _ := openParsing(t, func(request byte, _ []byte) bool {
		if request == 'P' {
			time.Sleep(2100 * time.Millisecond) // longer than a stream that can move waits for an engine
		}
		return request != 'P'
	})
	movable := m.For(t.Context(), model.Asker{Movable: true}).(model.Interpreter)
	if _, err := must(movable.NewParser([]model.Token{1}, "")).Parse([]model.Token{2}); err == nil || errors.Is(err, model.ErrEngineLost) {
		t.Errorf("got %v, want an error that sends it to no other gateway", err)
	}
}

func TestAResumedReplyThatEndsAnEngineWaitsForTheNext(t *testing.T) {
	var lostAt atomic.Int64
	m, _ := openParsing(t, func(request byte, _ []byte) bool {
		if request == 'P' {
			lostAt.Store(time.Now().UnixNano())
		}
		return time.Since(time.Unix(0, lostAt.Load())) > 2500*time.Millisecond // so long does it take to start
	})
	resumed := m.For(t.Context(), model.Asker{Movable: true, Accepted: true}).(model.Interpreter)
	if _, err := must(resumed.NewParser([]model.Token{1}, "")).Parse([]model.Token{2}); err == nil || errors.Is(err, model.ErrEngineLost) {
		t.Errorf("got %v, want an error that sends it to no other gateway", err)
	}
}

func TestAReplyThatComesBackToItsGatewayEndsOnlyOneMoreEngine(t *testing.T) {
	var lostAt, losses atomic.Int64
	m, _ := openParsing(t, func(request byte, body []byte) bool {
		if request == 'P' && body[len(body)-4] == 3 {
			losses.Add(1)
			lostAt.Store(time.Now().UnixNano())
		}
		return time.Since(time.Unix(0, lostAt.Load())) > 2500*time.Millisecond // so long does it take to start
	})
	for _, resumed := range []bool{false, true} {
		for deadline := time.Now().Add(20 * time.Second); m.Ready() != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the engine is not back")
			}
		}
		asked := m.For(t.Context(), model.Asker{Movable: true, Accepted: resumed}).(model.Interpreter)
		parser := must(asked.NewParser([]model.Token{1}, ""))
		wantDelta(t, parser)
		if _, err := parser.Parse([]model.Token{3}); err == nil {
			t.Fatal("the token was parsed")
		} else if !errors.Is(err, model.ErrEngineLost) {
			break
		}
	}
	if losses.Load() != 2 {
		t.Errorf("it ended %d engines", losses.Load())
	}
}

func TestAPromptThatEndsAnEngineIsNotReplayed(t *testing.T) {
	var deadly, unlucky atomic.Int32
	m, _ := openParsing(t, func(_ byte, body []byte) bool {
		switch string(body) {
		case "deadly":
			deadly.Add(1)
			return false
		case "unlucky":
			return unlucky.Add(1)%2 == 0
		}
		return true
	})
	for try, want := range []int32{1, 2, 2} {
		_, err := m.TryEncode("deadly")
		if err == nil || errors.Is(err, model.ErrEngineLost) != (try == 0) || deadly.Load() != want {
			t.Errorf("try %d gave %v, and %d engines have ended", try, err, deadly.Load())
		}
		wantTokens(t, m, "hi")
		m.Encode("unlucky")
		wantTokens(t, m, "unlucky")
	}
}

// An engine that is out of order takes a call on each of its connections, and answers none.
func TestOneOutageBarsNoInput(t *testing.T) {
	var down atomic.Bool
	m, _ := openParsing(t, func(byte, []byte) bool { return !down.Load() })
	if _, err := m.TryEncode(strings.Repeat("a", 100_000)); err != nil { // opens the connection that suspects get
		t.Fatal(err)
	}
	down.Store(true)
	for range 3 {
		if err := m.CheckFields(`{"tools":[]}`); !errors.Is(err, model.ErrEngineLost) {
			t.Errorf("in the outage, got %v", err)
		}
	}
	down.Store(false)
	if err := m.CheckFields(`{"tools":[]}`); err != nil {
		t.Errorf("after the outage, got %v", err)
	}
}

func TestOneOutageFailsNoReply(t *testing.T) {
	var down atomic.Bool
	var engines, starts atomic.Int32
	_, parser := openParsing(t, func(request byte, _ []byte) bool {
		switch {
		case request == 'O':
			engines.Add(1)
		case down.Load() && request == 'D' && starts.Add(1) == 3:
			down.Store(false)
		}
		return !down.Load()
	})
	awaitOwnEngine(t, parser, &engines)
	down.Store(true)
	wantDelta(t, parser)
}

func TestAReplyWithNowhereToMoveWaitsForItsEngine(t *testing.T) {
	var lostAt atomic.Int64
	m, _ := openParsing(t, func(request byte, _ []byte) bool {
		if request == 'P' {
			lostAt.CompareAndSwap(0, time.Now().UnixNano())
		}
		return time.Since(time.Unix(0, lostAt.Load())) > 2500*time.Millisecond // so long does it take to start
	})
	stranded := m.For(t.Context(), model.Asker{Movable: true, Stranded: func() bool { return true }}).(model.Interpreter)
	if _, err := must(stranded.NewParser([]model.Token{1}, "")).Parse([]model.Token{2}); err != nil {
		t.Error(err)
	}
}
