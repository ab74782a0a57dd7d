// Package conformance is the test that every implementation of [directory.Directory] passes.
package conformance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
)

// Run tests a directory whose leases have a given length. Each test uses names of its own.
func Run(t *testing.T, dir directory.Directory, lease time.Duration) {
	t.Helper()
	for name, test := range map[string]func(suite){
		"a claim can be looked up":            suite.claimAndLookUp,
		"one of many claims wins":             suite.oneClaimWins,
		"a lease is renewed":                  suite.renewal,
		"a release frees the name":            suite.release,
		"an abandoned lease runs out first":   suite.abandon,
		"an old holder cannot touch the next": suite.lateCleanUp,
		"meta changes under one epoch":        suite.setMeta,
		"a list is sorted and shows load":     suite.list,
		"a watch sees every move":             suite.watch,
		"bad records are refused":             suite.badRecords,
		"a stale swap of controls fails":      suite.swapControls,
		"a stale swap of a book fails":        suite.swapBooks,
		"a stale swap of a deal fails":        suite.swapDeals,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(suite{t, dir, lease, name + "/"})
		})
	}
}

type suite struct {
	*testing.T
	dir    directory.Directory
	lease  time.Duration
	prefix string
}

func (s suite) claim(name string) directory.Lease {
	s.Helper()
	return Claim(s.T, s.dir, directory.Record{Name: s.prefix + name, Address: "host:1", Instance: 1 << 63, Meta: []byte{0, 255}})
}

func (s suite) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s suite) expectRecord(want directory.Record) {
	s.Helper()
	got, err := s.dir.Lookup(s.Context(), want.Name)
	if err != nil || got.Name != want.Name || got.Epoch != want.Epoch || got.Address != want.Address ||
		got.Instance != want.Instance || !bytes.Equal(got.Meta, want.Meta) {
		s.Fatalf("Lookup = %+v, %v; want %+v", got, err, want)
	}
}

func (s suite) claimAndLookUp() {
	if _, err := s.dir.Lookup(s.Context(), s.prefix+"a"); !errors.Is(err, directory.ErrNotFound) {
		s.Fatalf("Lookup of a free name: %v", err)
	}
	other := s.claim("b")
	if clear(other.Record().Meta); other.Record().Meta[1] == 0 {
		s.Error("a reader changed a lease's record")
	}
	s.claim("a#0") // a longer name is another name, whatever its characters
	held := s.claim("a")
	if left := held.Remaining(); left <= 0 || left > s.lease {
		s.Errorf("a new lease of %v has %v left", s.lease, left)
	}
	s.expectRecord(directory.Record{
		Name: s.prefix + "a", Epoch: held.Record().Epoch, Address: "host:1", Instance: 1 << 63, Meta: []byte{0, 255},
	})
}

func (s suite) oneClaimWins() {
	var won atomic.Int32
	var claims sync.WaitGroup
	for range 20 {
		claims.Go(func() {
			held, err := s.dir.Claim(s.Context(), directory.Record{Name: s.prefix + "a"})
			if err == nil {
				won.Add(1)
				s.Cleanup(held.Abandon)
			} else if !errors.Is(err, directory.ErrHeld) {
				s.Error(err)
			}
		})
	}
	claims.Wait()
	if won.Load() != 1 {
		s.Fatalf("%d claims won", won.Load())
	}
}

func (s suite) renewal() {
	held := s.claim("a")
	for end := time.Now().Add(2 * s.lease); time.Now().Before(end); {
		select {
		case <-held.Renewed():
		case <-time.After(Patience):
			s.Fatal("no renewal")
		}
		if _, err := s.dir.Claim(s.Context(), held.Record()); !errors.Is(err, directory.ErrHeld) {
			s.Fatalf("claim of a held name: %v", err)
		}
	}
	s.expectRecord(held.Record())
}

func (s suite) release() {
	first := s.claim("a")
	s.must(first.Release(s.Context()))
	if first.Remaining() != 0 || !IsLost(first) {
		s.Error("the lease goes on after its release")
	}
	second, err := s.dir.Claim(s.Context(), first.Record())
	s.must(err)
	defer second.Abandon()
	s.expectLater(first, second)
}

func (s suite) expectLater(first, second directory.Lease) {
	s.Helper()
	if a, b := first.Record().Epoch, second.Record().Epoch; a.Incarnation != b.Incarnation || a.Number >= b.Number {
		s.Errorf("epoch %v came after %v", b, a)
	}
}

func (s suite) abandon() {
	first := s.claim("a")
	first.Abandon()
	end := time.Now().Add(first.Remaining())
	second := s.claim("a")
	if early := time.Until(end); early > 0 || first.Remaining() > 0 {
		s.Errorf("the name was granted again %v early", early)
	}
	s.expectLater(first, second)
	Eventually(s.T, "the first lease is lost", func() bool { return IsLost(first) })
}

func (s suite) lateCleanUp() {
	first := s.claim("a")
	first.Abandon()
	second := s.claim("a")
	if err := first.SetMeta(s.Context(), []byte("late")); !errors.Is(err, directory.ErrLost) {
		s.Errorf("SetMeta by the old holder: %v", err)
	}
	s.must(first.Release(s.Context()))
	s.expectRecord(second.Record())
}

func (s suite) setMeta() {
	held := s.claim("a")
	view := Watch(s.T, s.dir, s.prefix)
	want := held.Record()
	for _, meta := range []string{"draining", "drained"} {
		want.Meta = []byte(meta)
		s.must(held.SetMeta(s.Context(), want.Meta))
		s.expectRecord(want)
		s.expectRecord(held.Record())
		view.Await(held)
	}
}

func (s suite) list() {
	for load, name := range []string{"in/b", "in/a", "out"} {
		s.claim(name).ReportLoad(func() int { return load + 1 })
	}
	Eventually(s.T, "the list shows the loads", func() bool {
		entries, err := s.dir.List(s.Context(), s.prefix+"in/")
		s.must(err)
		var got []string
		for _, entry := range entries {
			got = append(got, fmt.Sprint(strings.TrimPrefix(entry.Name, s.prefix), "=", entry.Load))
		}
		return slices.Equal(got, []string{"in/a=2", "in/b=1"})
	})
}

func (s suite) watch() {
	view := Watch(s.T, s.dir, s.prefix+"in/")
	view.Await()
	s.claim("out")
	held := s.claim("in/a")
	for range 5 {
		s.must(held.Release(s.Context()))
		held = s.claim("in/a")
	}
	view.Await(held)
	Watch(s.T, s.dir, s.prefix+"in/").Await(held)
	held.Abandon()
	view.Await()
}

func (s suite) badRecords() {
	for cause, record := range map[string]directory.Record{
		"name is empty": {},
		"name has":      {Name: strings.Repeat("n", 257)},
		"meta has":      {Name: s.prefix + "a", Meta: make([]byte, 4097)},
	} {
		if _, err := s.dir.Claim(s.Context(), record); err == nil || !strings.Contains(err.Error(), cause) {
			s.Errorf("got %v, want an error with %q", err, cause)
		}
	}
	ctx, cancel := context.WithCancel(s.Context())
	cancel()
	if _, err := s.dir.Claim(ctx, directory.Record{Name: s.prefix + "b"}); !errors.Is(err, context.Canceled) {
		s.Errorf("claim with an ended context: %v", err)
	}
}
