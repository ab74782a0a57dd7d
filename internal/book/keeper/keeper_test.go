package keeper_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/book/keeper"
)

// store counts its writes, and can be wiped.
type store struct {
	*memory.Directory
	writes int
}

func (s *store) SwapBook(ctx context.Context, name string, version int64, value []byte) (bool, error) {
	s.writes++
	return s.Directory.SwapBook(ctx, name, version, value)
}

// gateway has the book of a model with one stage.
type gateway struct {
	*keeper.Keeper
	book book.Book
}

func newGateway(s *store, seeds ...uint64) *gateway {
	g := &gateway{Keeper: keeper.New(s, "v", 1, slog.New(slog.DiscardHandler))}
	for _, seed := range seeds {
		g.book = g.book.Sign(map[uint64][]book.Signature{seed: {{Digest: 1}}})
	}
	return g
}

func rounds(t *testing.T, gateways ...*gateway) {
	t.Helper()
	for range 3 {
		for _, g := range gateways {
			changed, err := g.Read(t.Context())
			if g.book = g.book.With(changed[0]); err == nil {
				err = g.Write(t.Context(), []book.Book{g.book})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestGatewaysWriteOnlyWhatTheDirectoryLacks(t *testing.T) {
	s := &store{Directory: memory.New(0)}
	a, b, same, empty := newGateway(s, 1), newGateway(s, 2), newGateway(s, 1, 2), newGateway(s)
	rounds(t, a, b, same, empty)
	if s.writes != 2 || len(a.book.Pages) != 2 || len(empty.book.Pages) != 2 {
		t.Errorf("after %d writes, the books are %+v and %+v", s.writes, a.book, empty.book)
	}
}

func TestAWipedDirectoryGetsItsBookBack(t *testing.T) {
	s := &store{Directory: memory.New(0)}
	old := newGateway(s, 1)
	rounds(t, newGateway(s, 2), old)
	s.Directory = memory.New(0)
	later := newGateway(s, 3)
	rounds(t, later, old)
	if len(old.book.Pages) != 3 || len(later.book.Pages) != 3 {
		t.Errorf("the books are %+v and %+v", old.book, later.book)
	}
}

func TestNoGatewayPutsAClearedBookBack(t *testing.T) {
	s := &store{Directory: memory.New(0)}
	g := newGateway(s, 1)
	for range 2 { // the second time, the command's clock is behind
		rounds(t, g)
		if err := keeper.Clear(t.Context(), s, "v", 0, time.Unix(0, 0)); err != nil {
			t.Fatal(err)
		}
		rounds(t, g)
		if stored, err := keeper.Stored(t.Context(), s, "v", 0); err != nil || len(stored.Pages)+len(g.book.Pages) > 0 {
			t.Fatalf("the directory has %+v, %v, and the gateway %+v", stored, err, g.book)
		}
		g.book = g.book.Sign(map[uint64][]book.Signature{1: {{Digest: 2}}})
	}
}

func TestAnUnreadableBookIsLeftAlone(t *testing.T) {
	s := &store{Directory: memory.New(0)}
	if _, err := s.Directory.SwapBook(t.Context(), "v/0", 0, []byte("of a later release")); err != nil {
		t.Fatal(err)
	}
	if rounds(t, newGateway(s, 1)); s.writes > 0 {
		t.Error("it was replaced")
	}
}

func TestTheOldestVersionsBooksMakeRoom(t *testing.T) {
	s := &store{Directory: memory.New(0)}
	for version := range 1030 {
		if _, err := s.SwapBook(t.Context(), fmt.Sprint(version, "/0"), 0, []byte("a book")); err != nil {
			t.Fatal(err)
		}
	}
	rounds(t, newGateway(s, 1))
	if all, _ := s.Books(t.Context(), "", 0); len(all) != 1024 || all["6/0"].Version != 0 || all["7/0"].Version == 0 || all["v/0"].Version == 0 {
		t.Errorf("%d books are left, or the wrong ones", len(all))
	}
}

func TestAFolderKeepsEachClustersBooksApart(t *testing.T) {
	folder, saved := t.TempDir(), newGateway(nil, 1).book
	if err := keeper.NewFile(folder, "here", "v").Save([]book.Book{{}, saved}); err != nil {
		t.Fatal(err)
	}
	if books, err := keeper.NewFile(folder, "here", "v").Load(); err != nil || len(books) != 2 || books[1].Sum() != saved.Sum() {
		t.Errorf("it has %+v, %v", books, err)
	}
	if books, err := keeper.NewFile(folder, "there", "v").Load(); err != nil || books != nil {
		t.Errorf("another cluster's gateway gets %+v, %v", books, err)
	}
}
