package conformance

import (
	"strings"

	"fernhollow.example/baton/directory"
)

func (s suite) swapBooks() {
	store, ok := s.dir.(directory.BookStore)
	if !ok {
		s.Fatal("it keeps no books")
	}
	swap := func(name string, version int64, value string, want bool) {
		if swapped, err := store.SwapBook(s.Context(), name, version, []byte(value)); err != nil || swapped != want {
			s.Fatalf("a swap of %s at version %d gave %t, %v", name, version, swapped, err)
		}
	}
	read := func(known int64) map[string]directory.StoredBook {
		books, err := store.Books(s.Context(), "m/", known)
		if err != nil {
			s.Fatal(err)
		}
		return books
	}
	large := strings.Repeat("b", 32<<10)
	swap("m/0", 0, "a", true)
	swap("m/0", 0, "stale", false)
	swap("other/0", 0, "c", true)
	first := read(0)["m/0"]
	swap("m/1", 0, large, true)
	if got := read(first.Version); len(got) != 2 || string(first.Value) != "a" || len(got["m/0"].Value) > 0 || string(got["m/1"].Value) != large {
		s.Fatalf("after %+v, the books are %.100v", first, got)
	}
	swap("m/0", first.Version+1, "stale", false)
	swap("m/0", first.Version, "", true)
	if got := read(0); len(got) != 1 {
		s.Fatalf("after a removal, there are %d books", len(got))
	}
}
