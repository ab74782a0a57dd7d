package etcd_test

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd"
)

func TestTheDeadAreKnownWhereNobodyReaps(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	dir := b.open(etcd.Config{Endpoints: endpoints})
	b.claim(dir, "dead").Abandon()
	b.claim(b.open(etcd.Config{Endpoints: endpoints, Lease: time.Minute}), "quiet")
	dead, doubtful, err := dir.Unreaped(t.Context())
	b.must(err)
	if !slices.Equal(dead, []string{"dead"}) || !slices.Equal(doubtful, []string{"quiet"}) {
		t.Errorf("the dead are %q, and the doubtful %q", dead, doubtful)
	}
}
