package etcd_test

import (
	"os"
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/roster"
)

// The file has every key of a cluster that release 4184008 was running, and its value.
func TestWhatRelease4184008StoredOpensWhole(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	dump, err := os.ReadFile("testdata/4184008.txt")
	b.must(err)
	store, created := b.store(endpoints[0]), map[string]int64{}
	for line := range strings.Lines(string(dump)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		reply, err := store.Txn(t.Context(), txn.If().Then(txn.Put(key, []byte(value))))
		b.must(err)
		created[strings.TrimPrefix(key, "baton/names/")] = reply.Header.Revision
	}
	const incarnation = 8884817056347727016
	entries, err := b.open(etcd.Config{Endpoints: endpoints}).List(t.Context(), "")
	if err != nil || len(entries) != 3 {
		t.Fatalf("got %d of 3 holders: %v", len(entries), err)
	}
	for _, entry := range entries {
		info, _ := roster.Decode(entry.Record)
		want := directory.Epoch{Incarnation: incarnation, Number: uint64(created[entry.Name])}
		if entry.Epoch != want || info.ModelName != "fake" || entry.Address == "" {
			t.Errorf("got %+v, want epoch %v", entry, want)
		}
	}
	heir := b.juror(etcd.Config{Endpoints: endpoints}, "gateway/0", "")
	if heir.Name() != "gateway/0" || heir.Incarnation() != incarnation {
		t.Errorf("its successor is %s, under epoch %v", heir.Name(), heir.Epoch())
	}
}
