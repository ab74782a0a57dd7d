// Package keeper stores a gateway's books of answers, so that they outlast every process.
//
// Stages never use the directory for this. Each gateway reads the books that have changed, and writes only what the
// directory lacks. So once the books are full and signed, nobody writes.
package keeper

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/book"
)

const (
	// Every is how often a gateway reads.
	Every = time.Second
	// writersPerRound is how many of a fleet's gateways may write after a read, on average. Most have the same news.
	writersPerRound = 2
	// maxStored is how many books the directory keeps, of all model versions. The one that was written longest ago
	// goes first, and its gateways put it back if they still run.
	maxStored = 1024
)

func name(version string, stage int) string { return fmt.Sprintf("%s/%d", version, stage) }

// Keeper is one gateway's use of the directory. It is not safe for concurrent use.
type Keeper struct {
	store   directory.BookStore
	version string
	logger  *slog.Logger
	stored  []stored // by stage
}

// stored is a book as the directory last had it.
type stored struct {
	book.Book
	version    int64
	unreadable bool // it may be a later release's, so it is left alone
}

// New returns the keeper of a model version's books.
func New(store directory.BookStore, version string, stages int, logger *slog.Logger) *Keeper {
	return &Keeper{store: store, version: version, logger: logger, stored: make([]stored, stages)}
}

// Read returns the books that have changed since the last read, by stage.
func (k *Keeper) Read(ctx context.Context) (map[int]book.Book, error) {
	known := slices.MaxFunc(k.stored, func(a, b stored) int { return cmp.Compare(a.version, b.version) }).version
	found, err := k.store.Books(ctx, k.version+"/", known)
	if err != nil {
		return nil, err
	}
	changed := map[int]book.Book{}
	for stage, last := range k.stored {
		present := found[name(k.version, stage)]
		if present.Version == last.version {
			continue
		}
		if present.Version > 0 && present.Version <= known { // the directory has been wiped, and counts anew
			clear(k.stored)
			return k.Read(ctx)
		}
		b, err := decode(present)
		if err != nil {
			k.logger.Error("cannot use the directory's book of answers", "stage", stage, "error", err)
		}
		k.stored[stage], changed[stage] = stored{b, present.Version, err != nil}, b
	}
	return changed, nil
}

func decode(found directory.StoredBook) (book.Book, error) {
	if found.Version == 0 {
		return book.Book{}, nil
	}
	books, err := book.Decode(found.Value)
	if len(books) != 1 {
		return book.Book{}, cmp.Or(err, book.ErrFormat)
	}
	return books[0], nil
}

// HasTurn reports whether one of some gateways may write now. It takes a random number from 0 to 1.
func HasTurn(gateways int, random float64) bool { return random*float64(gateways) < writersPerRound }

// Write stores the books that add to the directory's. The gateway must have taken in what Read last returned.
// A write that another gateway's has overtaken is left to the next round.
func (k *Keeper) Write(ctx context.Context, books []book.Book) error {
	created := false
	for stage, ours := range books {
		theirs := k.stored[stage]
		if _, news := ours.Since(theirs.Book); !news || theirs.unreadable {
			continue
		}
		swapped, err := k.store.SwapBook(ctx, name(k.version, stage), theirs.version, book.Encode(ours))
		if err != nil || !swapped {
			return err
		}
		created = created || theirs.version == 0
	}
	if created {
		return k.trim(ctx)
	}
	return nil
}

func (k *Keeper) trim(ctx context.Context) error {
	const noValues = math.MaxInt64 - 1
	all, err := k.store.Books(ctx, "", noValues)
	excess := len(all) - maxStored
	for _, name := range slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Compare(all[a].Version, all[b].Version) }) {
		if excess > 0 && err == nil && !strings.HasPrefix(name, k.version+"/") {
			_, err = k.store.SwapBook(ctx, name, all[name].Version, nil)
			excess--
		}
	}
	return err
}

// Stored returns the directory's book of one stage.
func Stored(ctx context.Context, store directory.BookStore, version string, stage int) (book.Book, error) {
	found, err := store.Books(ctx, name(version, stage), 0)
	if err != nil {
		return book.Book{}, err
	}
	return decode(found[name(version, stage)])
}

// Clear replaces a stage's book, even an unreadable one, with a later edition that is empty. Editions follow
// the time, so that this one is also later than any that a wiped directory has forgotten.
func Clear(ctx context.Context, store directory.BookStore, version string, stage int, now time.Time) error {
	for key := name(version, stage); ; {
		found, err := store.Books(ctx, key, 0)
		if err != nil {
			return err
		}
		old, _ := decode(found[key])
		empty := book.Book{Edition: max(old.Edition+1, now.UnixMilli()), Program: old.Program}
		if swapped, err := store.SwapBook(ctx, key, found[key].Version, book.Encode(empty)); swapped || err != nil {
			return err
		}
	}
}
