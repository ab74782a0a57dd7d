package external_test

import (
	"strings"
	"sync"
	"testing"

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
