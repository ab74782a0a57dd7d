package baton

import (
	"io"
	"testing"
	"testing/synctest"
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
