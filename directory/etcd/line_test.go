package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
)

// due returns the free name that is left by so many others.
func due(held []string, ahead int) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint("any/", number); !slices.Contains(held, name) {
			if ahead--; ahead < 0 {
				return name
			}
		}
	}
}

func TestACrowdInLineGetsTheLowestNamesWithOneClaimEach(t *testing.T) {
	t.Parallel()
	const crowd = 60
	b := newBed(t, 3)
	b.claim(b.open(etcd.Config{}), "any/2")
	var claims atomic.Int32
	var all sync.WaitGroup
	for range crowd {
		dir := b.open(etcd.Config{Lease: conformance.Patience}) // so that a busy machine costs nobody a place
		all.Go(func() {
			err := dir.InLine(t.Context(), "any", "any/", func(ctx context.Context, held []string, ahead int) error {
				claims.Add(1)
				_, err := dir.Claim(ctx, directory.Record{Name: due(held, ahead)})
				return err
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	entries, err := b.open(etcd.Config{}).List(t.Context(), "any/")
	b.must(err)
	var held []string
	for _, entry := range entries {
		held = append(held, entry.Name)
	}
	if free := due(held, 0); claims.Load() != crowd || free != fmt.Sprint("any/", crowd+1) {
		t.Errorf("%d claims left %s free", claims.Load(), free)
	}
}

func TestAPlaceInLineEndsAfterALease(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir, gaveUp := b.open(etcd.Config{}), errors.New("gave up")
	b.claim(dir, "other") // the reaper must hear from somebody
	if err := dir.InLine(t.Context(), "any", "any/", func(context.Context, []string, int) error { return gaveUp }); !errors.Is(err, gaveUp) {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), conformance.Patience)
	defer cancel()
	b.must(dir.InLine(ctx, "any", "any/", func(ctx context.Context, _ []string, ahead int) error {
		if ahead > 0 && ctx.Err() == nil {
			return directory.ErrHeld
		}
		return ctx.Err()
	}))
}

func TestOneOfACrowdGetsAName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.claim(b.open(etcd.Config{}), "other") // which ends the quiet time
	var winners atomic.Int32
	var all sync.WaitGroup
	dir := b.open(etcd.Config{Lease: conformance.Patience})
	for i := range 200 {
		all.Go(func() {
			switch _, err := dir.Claim(t.Context(), directory.Record{Name: fmt.Sprint("wanted/", i%10)}); {
			case err == nil:
				winners.Add(1)
			case !errors.Is(err, directory.ErrHeld):
				t.Error(err)
			}
		})
	}
	if all.Wait(); winners.Load() != 10 {
		t.Errorf("10 names got %d holders", winners.Load())
	}
}
