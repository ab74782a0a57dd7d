package baton

import (
	"io"
	"testing"
	"testing/synctest"

	"fernhollow.example/baton/internal/gateway/cursor"
)

func TestTokensGoOnAfterAReceiveFromReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Stream{ready: make(chan struct{}, 1), tokens: []Token{7, 8}, err: io.EOF}
		s.setReady()
		<-s.Ready()
		count := 0
		for _, err := range s.Tokens() {
			if err == nil {
				count++
			}
		}
		if count != 2 {
			t.Errorf("got %d tokens, want 2", count)
		}
	})
}

func TestAResumeReportsTheCachedTokensOfTheFirstAcceptance(t *testing.T) {
	g, request := &Gateway{cursors: cursor.Issuer{Cluster: func() uint64 { return 1 }}}, Request{Prompt: []Token{1, 2, 3}, MaxTokens: 9, Resumable: true}
	start := func(reused int) *Stream {
		place, brought, err := g.startingCursor(&request)
		if err != nil {
			t.Fatal(err)
		}
		s := newStream(g, &request, place, brought)
		(*sink)(s).Reused(reused, reused)
		(*sink)(s).Token(7, nil, 0)
		return s
	}
	first := start(2)
	request.Cursor, request.Seen = string(first.AppendCursor(nil, 1)), []Token{7}
	if before, after := first.CachedTokens(), start(3).CachedTokens(); before != 2 || after != 2 {
		t.Errorf("%d tokens were cached, and %d after the resume", before, after)
	}
}
