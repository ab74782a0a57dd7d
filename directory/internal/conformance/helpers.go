package conformance

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
)

// Patience is how long a test waits for what should happen soon.
const Patience = 20 * time.Second

// Eventually fails the test unless a condition comes to hold.
func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Claim takes a name as soon as it is free, and holds it until the test ends.
func Claim(t *testing.T, dir directory.Directory, record directory.Record) (held directory.Lease) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	Eventually(t, record.Name+" is free", func() bool {
		var err error
		if held, err = dir.Claim(ctx, record); err != nil && !errors.Is(err, directory.ErrHeld) {
			t.Fatal(err)
		}
		return err == nil
	})
	t.Cleanup(held.Abandon)
	return held
}

// IsLost reports whether a lease is known to have ended.
func IsLost(lease directory.Lease) bool {
	select {
	case <-lease.Lost():
		return true
	default:
		return false
	}
}

// View is what a watch has shown. It fails the test if a name's epoch goes backwards.
type View struct {
	t       *testing.T
	mu      sync.Mutex
	records map[string]directory.Record // nil until the first call
	latest  map[string]directory.Epoch
}

// Watch follows a prefix until the test ends.
func Watch(t *testing.T, dir directory.Directory, prefix string) *View {
	t.Helper()
	v := &View{t: t, latest: map[string]directory.Epoch{}}
	var watching sync.WaitGroup
	watching.Go(func() { dir.Watch(t.Context(), prefix, v.apply) })
	t.Cleanup(watching.Wait)
	return v
}

func (v *View) apply(changes []directory.Change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.records == nil {
		v.records = map[string]directory.Record{}
	}
	for _, change := range changes {
		if last := v.latest[change.Name]; last.Incarnation == change.Epoch.Incarnation && last.Number > change.Epoch.Number {
			v.t.Errorf("the view of %s went from %v back to %v", change.Name, last, change.Epoch)
		}
		v.latest[change.Name], v.records[change.Name] = change.Epoch, change.Record
		if change.Gone {
			delete(v.records, change.Name)
		}
	}
}

// Await waits until the view shows these leases and no others.
func (v *View) Await(leases ...directory.Lease) {
	v.t.Helper()
	Eventually(v.t, "the view is current", func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return v.records != nil && len(v.records) == len(leases) && !slices.ContainsFunc(leases, func(l directory.Lease) bool {
			want := l.Record()
			got := v.records[want.Name]
			return got.Epoch != want.Epoch || got.Address != want.Address || !bytes.Equal(got.Meta, want.Meta)
		})
	})
}
