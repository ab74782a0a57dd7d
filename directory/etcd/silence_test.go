package etcd_test

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
)

// The holders do not all come back at once, and one has died meanwhile.
func TestACutFromTheWholeFleetEndsOnlyTheLeasesOfTheDead(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	early, late := b.proxy(b.members[0].ClientAddress), b.proxy(b.members[0].ClientAddress)
	held := []directory.Lease{
		b.claim(b.open(etcd.Config{Endpoints: []string{early.address}}), "early"),
		b.claim(b.open(etcd.Config{Endpoints: []string{late.address}}), "late"),
		b.claim(b.open(etcd.Config{Endpoints: []string{late.address}, Lease: time.Minute}), "long"),
	}
	dies := b.claim(b.open(etcd.Config{Endpoints: []string{early.address}}), "dies")

	mendEarly, mendLate := early.cut(), late.cut()
	dies.Abandon()
	time.Sleep(2 * lease)
	mendEarly()
	time.Sleep(lease / 2)
	mendLate()
	b.expectHeld(held)
	conformance.Watch(t, b.open(etcd.Config{}), "").Await(held...)
}

func TestTheOnlyHoldersNameComesFreeForWhoeverWaits(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	for waiter, await := range map[string]func(){
		"a newcomer": func() { b.must(b.claim(dir, "a").Release(t.Context())) },
		"a watcher":  func() { conformance.Watch(t, dir, "").Await() },
	} {
		b.claim(dir, "a").Abandon()
		began := time.Now()
		if await(); time.Since(began) > 2*lease {
			t.Errorf("%s waited %v", waiter, time.Since(began))
		}
	}
}

func TestARareRenewerIsEnoughToEndALeaseLikeItsOwn(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.must(b.claim(b.open(etcd.Config{}), "ends the quiet time").Release(t.Context()))
	dir := b.open(etcd.Config{Lease: 5 * lease})
	b.claim(dir, "stays")
	b.claim(dir, "dies").Abandon()
	conformance.Eventually(t, "one name is left", func() bool {
		entries, err := dir.List(t.Context(), "")
		return err == nil && len(entries) == 1 && entries[0].Name == "stays"
	})
}

func TestLapsedLeasesAreKnownWhileTheFleetIsSilent(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.claim(b.open(etcd.Config{}), "lapsed").Abandon()
	b.claim(b.open(etcd.Config{Lease: time.Hour}), "long")
	observer := b.open(etcd.Config{Observer: true})
	conformance.Eventually(t, "the lease is known to have lapsed", func() bool {
		dead, doubtful, err := observer.Unreaped(t.Context())
		return err == nil && len(doubtful) == 0 && slices.Equal(dead, []string{"lapsed"})
	})
}
