// Package book is the record of what one stage of a bit-exact model must compute.
//
// A book has up to [MaxPages] pages. Each names a made-up input by its seed, and holds a digest of the result.
// Machines sign a page by giving that digest. Three make it final. Until then, only more machines replace it.
//
// Gateways, stages and the directory all have copies. A copy only ever moves forward, and
// [Book.With] joins any two. So no copy is the master, and it does not matter in what order they meet.
// A value is never changed in place, so it can be shared.
//
// For example, one stage runs on the machines a, b and c:
//
//   - a starts, and writes 7f on page 1.
//   - b gets c4. That is a tie, so the older answer stands, and b is kept out. If both ran on one machine, processes
//     would count.
//   - c gets c4 too, which replaces the page. The pages that only a had signed are erased, and the streams of a fail.
//   - a is repaired, and the three write the other pages until all are final. They must run at the same time for that.
//     It takes about 45 s if a position takes 50 µs, and two hours at 20 ms.
//   - The memory of b goes bad, and it fails page 90. That page is marked as having found a fault.
//   - Everything loses power, and only b comes back. It reads the book from the directory, and fails page 90 again.
//     Before it gets work, a process must answer the first page, every marked page, and as many more as take 50 ms.
package book

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
)

const (
	// MaxPages is the size of a full book.
	MaxPages = 256
	// FirstSeed is that of every book's first page. Each engine computes it at its start.
	FirstSeed = 1
)

// NewSeed returns a seed for the page that follows some others. Its random bits keep two writers' pages apart.
func NewSeed(pagesBefore int, random uint64) uint64 { return uint64(pagesBefore)<<48 | random>>16 }

// Book is for one stage of one model version. The zero value is empty.
type Book struct {
	// Edition rises when an operator clears the book. A later one replaces all of an earlier one.
	Edition int64
	// Program is as in roster.Info. Another build of a model with no Settings has another book.
	Program string
	// Pages are in the order of their seeds, and so the oldest come first.
	Pages []Page
}

func (b Book) find(seed uint64) (at int, exists bool) {
	return slices.BinarySearchFunc(b.Pages, seed, func(p Page, seed uint64) int { return cmp.Compare(p.Seed, seed) })
}

// Page returns the page with a seed. It is blank if the book has none.
func (b Book) Page(seed uint64) Page {
	if at, exists := b.find(seed); exists {
		return b.Pages[at]
	}
	return Page{Seed: seed}
}

// Has reports whether the book has a page, even a blank one.
func (b Book) Has(seed uint64) bool {
	_, exists := b.find(seed)
	return exists
}

// Full reports whether the book needs no more pages.
func (b Book) Full() bool { return len(b.Pages) >= MaxPages }

// With returns the book with all that another copy, or a part of one, adds to it.
func (b Book) With(other Book) Book {
	switch {
	case other.Edition > b.Edition, other.Edition == b.Edition && len(b.Pages) == 0:
		return other
	case other.Edition < b.Edition, other.Program != b.Program:
		return b
	}
	return b.withPages(other.Pages...)
}

func (b Book) withPages(pages ...Page) Book {
	b.Pages = slices.Clone(b.Pages)
	for _, page := range pages {
		if at, exists := b.find(page.Seed); exists {
			b.Pages[at] = b.Pages[at].with(page)
		} else if !page.equal(Page{}) {
			b.Pages = slices.Insert(b.Pages, at, page)
		}
	}
	// Writers in several cells can overfill it. The newest pages then go, but for those that have found a fault.
	for _, evenCaught := range []bool{false, true} {
		for at := len(b.Pages) - 1; at > 0 && len(b.Pages) > MaxPages; at-- {
			if evenCaught || !b.Pages[at].Caught {
				b.Pages = slices.Delete(b.Pages, at, at+1)
			}
		}
	}
	return b
}

// Since returns the part of the book that another copy lacks, and whether there is any.
func (b Book) Since(other Book) (news Book, exists bool) {
	if b.Edition != other.Edition || b.Program != other.Program {
		return b, b.Edition >= other.Edition
	}
	news = Book{Edition: b.Edition, Program: b.Program}
	for _, page := range b.Pages {
		if known := other.Page(page.Seed); !page.equal(known) && !known.with(page).equal(known) {
			news.Pages = append(news.Pages, page)
		}
	}
	return news, len(news.Pages) > 0
}

// Sign returns the book with the signatures of processes that run at the same time, by the seed of each page.
//
// If that replaces an answer, its machines were wrong. The undisputed pages that have no more backing may be theirs, and are erased.
// Or a machine that once wrote the book alone would keep sound ones out, even after it had gone.
func (b Book) Sign(signatures map[uint64][]Signature) Book {
	var signed []Page
	var replaced []Backing
	for _, seed := range slices.Sorted(maps.Keys(signatures)) {
		before := b.Page(seed)
		after := before.signed(signatures[seed])
		if old := before.Right(); old != 0 && after.Outnumbers(old) {
			replaced = append(replaced, after.answer(old).Backing)
		}
		signed = append(signed, after)
	}
	return b.withPages(signed...).Erase(func(p Page) bool {
		return len(p.Answers) == 1 && slices.ContainsFunc(replaced, func(wrong Backing) bool { return !p.Answers[0].outnumbers(wrong) })
	})
}

// Erase returns the book with some pages blank, to be signed anew. The first page and final ones are never erased.
func (b Book) Erase(doubtful func(Page) bool) Book {
	var blank []Page
	for _, p := range b.Pages {
		if doubtful(p) && p.Seed != FirstSeed && !p.Final() {
			blank = append(blank, Page{Seed: p.Seed, Erasures: p.Erasures + 1})
		}
	}
	return b.withPages(blank...)
}

// Catch notes that a process has failed on an input. If that has no page yet, it gets a blank one.
func (b Book) Catch(seed uint64) Book { return b.withPages(Page{Seed: seed, Caught: true}) }

// Sum is the same for two copies if neither adds anything to the other.
func (b Book) Sum() uint64 {
	essence := Book{Edition: b.Edition, Program: b.Program}
	for _, page := range b.Pages {
		essence.Pages = append(essence.Pages, page.essence())
	}
	var c codec.Codec
	Fields(&c, &essence)
	sum := fnv.New64a()
	sum.Write(c.Rest())
	return sum.Sum64()
}
