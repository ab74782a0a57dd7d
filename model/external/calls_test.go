package external_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

func TestEachKindOfCallGetsItsPlaceInLine(t *testing.T) {
	var opened atomic.Bool
	served, release := make(chan string, 8), make(chan struct{})
	m, parser := openParsing(t, func(request byte, body []byte) bool {
		switch request {
		case 'D':
			return !opened.Swap(true) // so the parser shares the tokenizer's engine
		case 'P':
			served <- "parser"
		case 'T':
			served <- string(body)
			<-release
		}
		return true
	})
	var calls sync.WaitGroup
	join := func(call func()) {
		waiting := m.Waiting()
		calls.Go(call)
		for m.Waiting() == waiting {
			time.Sleep(time.Millisecond)
		}
	}
	calls.Go(func() { m.Encode("first") })
	<-served

	leaving, leave := context.WithCancel(t.Context())
	var leftWith error
	join(func() { m.For(t.Context(), model.Asker{}).Encode("new") })
	join(func() { m.For(t.Context(), model.Asker{Accepted: true}).Encode("resume") })
	join(func() { _, _ = parser.Parse([]model.Token{2}) })
	left := make(chan struct{})
	join(func() {
		defer close(left)
		_, leftWith = m.For(leaving, model.Asker{}).(model.FallibleTokenizer).TryEncode("left")
	})
	leave()
	<-left
	close(release)
	calls.Wait()

	var order []string
	for len(served) > 0 {
		order = append(order, <-served)
	}
	if got, want := strings.Join(order, ", "), "parser, resume, new"; got != want || !errors.Is(leftWith, context.Canceled) {
		t.Errorf("the order is %q, want %q; the call that left got %v", got, want, leftWith)
	}
}

func TestTheParserOfAStreamThatCanMoveWaitsOnlyBriefly(t *testing.T) {
	var down atomic.Bool
	m, _ := openParsing(t, func(byte, []byte) bool { return !down.Load() })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	parser := must(m.For(ctx, model.Asker{Movable: true}).(model.Interpreter).NewParser([]model.Token{1}, ""))
	down.Store(true)
	if _, err := parser.Parse([]model.Token{2}); !errors.Is(err, model.ErrEngineLost) {
		t.Errorf("got %v, want an error that sends the stream to another gateway", err)
	}
}
