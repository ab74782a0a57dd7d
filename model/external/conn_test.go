package external

import (
	"io"
	"testing"
)

// A process that the engine started may hold its socket, so that writing to it still works.
func TestARequestThatFollowsTheEnginesEndCountsAsUnread(t *testing.T) {
	ours, theirs, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	defer theirs.Close()
	c := &conn{socket: ours, lifetime: t.Context()}
	c.noteUnread(io.EOF)
	if err := c.send(call{kind: askEncode}); err != nil || !c.unread.Load() {
		t.Errorf("the request would be blamed for the engine's end: %v", err)
	}
}
