package external_test

import (
	"bytes"
	"strings"
	"sync"
	"testing"

	"fernhollow.example/baton/model/modeltest"
)

// Only the first connection of this engine can import, as with handles into a table of its own.
func TestModeltestMovesStateToAnotherEngine(t *testing.T) {
	var mu sync.Mutex
	var connections int
	m := open(t, listen(t, func(request byte, _, reply []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		if request == 'D' {
			connections++
		}
		if request == 'I' && connections > 1 {
			return frame('e', []byte("no such handle"))
		}
		return bytes.Clone(reply)
	}))
	if err := modeltest.Check(m); err == nil || !strings.Contains(err.Error(), "no such handle") {
		t.Errorf("got %v", err)
	}
}
