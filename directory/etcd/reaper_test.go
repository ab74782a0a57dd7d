package etcd_test

import (
	"fmt"
	"testing"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
)

// More names than fit in one transaction expire together, while the reaper on duty fails.
func TestAnotherReaperTakesOver(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	first, second := b.open(etcd.Config{Endpoints: endpoints}), b.open(etcd.Config{Endpoints: endpoints})
	go first.RunReaper(t.Context())
	stays := b.claim(second, "stays")
	go second.RunReaper(t.Context())
	for i := range 150 {
		b.claim(first, fmt.Sprint("goes/", i))
	}
	b.must(first.Close())
	conformance.Watch(t, second, "").Await(stays)
}
