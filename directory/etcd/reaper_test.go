package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"fernhollow.example/baton/directory"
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

func TestAWatchEndsLeasesWithNoOtherCall(t *testing.T) {
	t.Parallel()
	b, own := ownEtcd(t)
	embedded := newBed(t, 1).members.Endpoints()
	for _, cfg := range []etcd.Config{{Endpoints: own}, {Endpoints: embedded, Prefix: "other"}} {
		holders := b.open(cfg)
		stays, dies := b.claim(holders, "stays"), b.claim(holders, "dies")
		view := conformance.Watch(t, b.open(cfg), "")
		view.Await(stays, dies)
		dies.Abandon()
		view.Await(stays)
	}
}

func TestRunReaperCarriesOnWhenAWatchEnds(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	dir := b.open(etcd.Config{Endpoints: endpoints})
	watching, stop := context.WithCancel(t.Context())
	defer stop()
	go dir.Watch(watching, "", func([]directory.Change) {})
	held := b.claim(dir, "a")
	go dir.RunReaper(t.Context())
	stop()
	held.Abandon()
	conformance.Eventually(t, "the name is free", func() bool {
		_, err := dir.Lookup(t.Context(), "a")
		return errors.Is(err, directory.ErrNotFound)
	})
}
