package etcd_test

import (
	"slices"
	"testing"

	"fernhollow.example/baton/directory/etcd"
)

func TestTheDeadAreKnownWhereNobodyReaps(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	dir := b.open(etcd.Config{Endpoints: endpoints})
	b.claim(dir, "dead").Abandon()
	dead, err := dir.Unreaped(t.Context())
	b.must(err)
	if !slices.Equal(dead, []string{"dead"}) {
		t.Errorf("the dead are %q", dead)
	}
}
