package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/transport"
)

// watchedWire is a connection that calls a function in place of sending.
type watchedWire struct {
	transport.Conn
	onSend func()
}

func (w watchedWire) Send(...[]byte) error {
	w.onSend()
	return nil
}

// A kill must not lose an event whose effects another process has seen.
func TestAnEventIsInTheRecordBeforeTheNodeSends(t *testing.T) {
	dir := t.TempDir()
	file, err := audit.Create(dir)
	must(t, err)
	defer file.Close()
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	n := start(t, memory.New(testLease), nil)

	// The node waits only so long for its disk, so a busy machine gets several events to show it.
	recorded := false
	n.Do(func(now clock.Time) {
		n.config.Audit = file
		defer delete(n.network.conns, 1)
		for _, name := range []string{"first", "second", "third"} {
			n.network.conns[1] = &conn{wire: watchedWire{onSend: func() {
				text, err := os.ReadFile(paths[0])
				recorded = recorded || err == nil && strings.Contains(string(text), name)
			}}}
			file.Record(record.Event{Kind: record.Claimed, At: now, Name: name})
			n.network.Send(1, [][]byte{make([]byte, maxParcel+1)}) // which is written within the turn
		}
		n.config.Audit = nil
	})
	if !recorded {
		t.Error("no event was in the file when the node sent")
	}
}
