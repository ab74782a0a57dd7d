package usage

import (
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/openai"
)

// crowdedLedger has all its requests in one shard, with the two lines of each far apart.
func crowdedLedger(t *testing.T, requests int) *ledger {
	all := new(ledger)
	t.Cleanup(all.close)
	for _, l := range []line{{OutputTokens: 5, CachedTokens: 2, Outcome: openai.Completed}, {OutputTokens: 3, CachedTokens: 1, Outcome: openai.Cut}} {
		l.Key, l.Accepted, l.PromptTokens = "a", time.Unix(0, 0), 10
		for number := range uint32(requests) {
			var id requestID
			binary.BigEndian.PutUint32(id[:], number)
			all.add(id, &l)
		}
	}
	return all
}

func TestLinesThatHaveLeftMemoryAreStillMerged(t *testing.T) {
	const n = 10_000
	all := crowdedLedger(t, n)
	report, err := all.sum()
	want := []Row{{Day: "1970-01-01", Key: "a", Requests: n, Completed: n, PromptTokens: 10 * n, CachedTokens: n, OutputTokens: 5 * n}}
	if kept := len(all.shards[0].entries); err != nil || !slices.Equal(report.Rows, want) || kept > shardBytes {
		t.Errorf("with %d bytes in memory, got %+v, %v", kept, report, err)
	}
}

func TestASumWithNoRoomForItsLinesFails(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if report, err := crowdedLedger(t, 10_000).sum(); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("got %+v, %v", report, err)
	}
}
