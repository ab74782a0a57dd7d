package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyTheStoresOwnFilesAreRemoved(t *testing.T) {
	strangers := []string{
		"v1-train-00000.jsonl.gz", "v2-eval-final.jsonl.gz", "v3-users-banned.ids", "v1-stray-cats.jsonl.gz",
		"v1-stray-KITTENS2.ids", "v1-20270105T1328Z-export.jsonl.gz", "v1-20270105T1328Z-K7Q2M4XA_copy.jsonl.gz",
		"v2-20270105T1328Z-K7Q2M4XA.jsonl.gz",
	}
	for why, limit := range map[string]struct {
		bytes int64
		age   time.Duration
	}{"too old": {1 << 30, 2 * Retention}, "too large": {1, 0}} {
		dir, now := t.TempDir(), time.Now()
		for _, name := range strangers {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte("data"), 0o600))
		}
		s := open(t, dir, limit.bytes)
		for _, at := range []time.Time{now, now.AddDate(-1, 0, 0)} {
			trace := started(at)
			trace.RequestID = "17"
			s.AddTrace(trace)
		}
		s.Close()
		must(t, s.prune(now.Add(limit.age)))
		for _, name := range strangers {
			if err := os.Remove(filepath.Join(dir, name)); err != nil {
				t.Errorf("%s: %v", why, err)
			}
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%s: the store keeps its own %v", why, left)
		}
	}
}
