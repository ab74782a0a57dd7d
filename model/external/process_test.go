package external_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

var longPrompt = strings.Repeat("x", 100_000)

func wantTokens(t *testing.T, tokenizer model.Tokenizer, text string) {
	t.Helper()
	if tokens, err := model.Encode(tokenizer, text); err != nil || len(tokens) != len(text) {
		t.Errorf("%d bytes gave %d tokens and %v", len(text), len(tokens), err)
	}
}

func TestAShortPromptDoesNotWaitForLongOnes(t *testing.T) {
	const longPrompts = 3
	began, release := make(chan struct{}, 2*longPrompts), make(chan struct{})
	m := open(t, listen(t, func(_ byte, body, reply []byte) []byte {
		if len(body) == len(longPrompt) {
			began <- struct{}{}
			<-release
		}
		return reply
	}))
	var long sync.WaitGroup
	for range longPrompts {
		long.Go(func() { wantTokens(t, m, longPrompt) })
	}
	<-began
	wantTokens(t, m, "hi")
	close(release)
	long.Wait()
}

func TestALongPromptIsServedByAnEngineThatStartsOnlyOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	wantTokens(t, open(t, "mkdir lock && exec "+ownCommand()), longPrompt)
}

func TestAResumeDoesNotWaitForAProcessToStart(t *testing.T) {
	t.Chdir(t.TempDir())
	m, began := open(t, "mkdir lock || sleep 60; exec "+ownCommand()), time.Now()
	_, err := model.Encode(m.For(t.Context(), model.Asker{Accepted: true, Arrived: began}), longPrompt)
	if err != nil || time.Since(began) >= 9*time.Second {
		t.Errorf("got %v after %v", err, time.Since(began))
	}
}
