package steer

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the gateway's copy of each stage's book of answers. The gateway signs for its holders, since
// only it knows which of them run at the same time. A stage's book is looked at only when that stage has news.

const (
	// reviewEvery spaces out the looks at a stage that waits for a silent holder, of which no news may ever come.
	reviewEvery = 100 * time.Millisecond
	// shareEvery spaces out the news of a book's growth that a holder gets from all its gateways together.
	shareEvery = 500 * time.Millisecond
	// writers is how many holders of a stage draft pages and sign each other's, in a fleet of any size.
	writers = book.Quorum
)

// stageBook is a book, and what the gateway still has to do about it.
type stageBook struct {
	book.Book
	shared book.Book // what holders have been sent
	// inherited is its size when it last had pages from another copy. A newcomer that was examined on fewer has more to do.
	inherited int
	summed    uint64          // its Sum, or 0 if that is not known
	touched   map[uint64]bool // the pages that have changed or have new answers, by seed

	caught       bool // see Config.BookCaught
	due, waiting bool
	sharedAt     clock.Time
	reviewedAt   clock.Time
}

// Books returns the book of each stage, to be stored.
func (s *Gateway) Books() (books []book.Book) {
	for i := range s.checks.books {
		books = append(books, s.checks.books[i].Book)
	}
	return books
}

// Gateways is how many the directory lists for this model version.
func (s *Gateway) Gateways() int { return len(s.view.gateways) }

// TakeBook adds a stored book to a stage's.
func (s *Gateway) TakeBook(stage int, stored book.Book) {
	if stage >= len(s.checks.books) {
		return
	}
	b := &s.checks.books[stage]
	if ours := b.Book; stored.Edition == ours.Edition && stored.Program != ours.Program && len(stored.Pages) > 0 && len(s.column(stage)) == 0 {
		b.inherit(stored) // it is of the build that ran last
	} else {
		b.inherit(ours.With(stored))
	}
}

// OpenBooks says that the gateway has had the stored books.
func (s *Gateway) OpenBooks() {
	s.config.AwaitsBooks = false
	for stage := range s.checks.books {
		s.checks.books[stage].due = true
	}
}

// bookOf starts a new book if the holder is of another build. The gateway lists only one build at a time.
func (c *checks) bookOf(l *listing) *stageBook {
	b := &c.books[l.Stage]
	if b.touched == nil || b.Program != l.info.Program {
		b.inherit(book.Book{Edition: b.Edition, Program: l.info.Program})
	}
	return b
}

func (b *stageBook) inherit(next book.Book) {
	if len(next.Pages) != len(b.Pages) {
		b.inherited = len(next.Pages)
	}
	b.update(next)
}

func (b *stageBook) update(next book.Book) {
	if b.touched == nil {
		b.touched = map[uint64]bool{}
	}
	news, exists := next.Since(b.Book)
	for _, page := range news.Pages {
		b.touched[page.Seed] = true
	}
	if exists {
		b.Book, b.summed, b.due = next, 0, true
	}
}

func (b *stageBook) catch(seed uint64) {
	if !b.Page(seed).Caught {
		b.caught = true
		b.update(b.Catch(seed))
	}
}

func (b *stageBook) sum() uint64 {
	if b.summed == 0 {
		b.summed = b.Sum()
	}
	return b.summed
}

// decisive reports whether a holder's standing may hang on a page, even if nobody has just answered it.
func decisive(p book.Page) bool { return p.Seed == book.FirstSeed || p.Caught || len(p.Answers) != 1 }

// inQuestion returns the pages by which a holder's standing could now change.
func (b *stageBook) inQuestion() (pages []book.Page) {
	for _, p := range b.Pages {
		if decisive(p) || b.touched[p.Seed] {
			pages = append(pages, p)
		}
	}
	return pages
}

// reviewBook signs a stage's book, judges its holders by it, and tells them what is new.
func (s *Gateway) reviewBook(stage int, now clock.Time) {
	b := &s.checks.books[stage]
	holders := slices.DeleteFunc(s.column(stage), func(l *listing) bool { return !l.conduct.checked })
	slices.SortStableFunc(holders, func(a, b *listing) int { return cmp.Compare(a.joined(), b.joined()) })
	if b.due, b.waiting, b.reviewedAt = false, false, now; len(holders) == 0 {
		return
	}
	s.checks.bookOf(holders[0])
	s.signAndJudge(b, holders, now)
	// A newcomer that was out of reach just now has no more to say, so its return would bring no review.
	b.waiting = b.waiting || slices.ContainsFunc(holders, func(l *listing) bool {
		return l.Verdict == health.Unreachable && l.conduct.told && l.conduct.standing == wire.Unjudged
	})
	s.shareNews(b, holders, now)
	s.askForDrafts(b, holders, now)
	if b.caught && s.config.BookCaught != nil {
		s.config.BookCaught()
	}
	b.caught = false
}

func (s *Gateway) signAndJudge(b *stageBook, holders []*listing, now clock.Time) {
	inReach := slices.DeleteFunc(slices.Clone(holders), func(l *listing) bool { return l.Verdict == health.Unreachable && !l.expected(now) })
	allHeard := !s.config.AwaitsBooks && !slices.ContainsFunc(inReach, func(l *listing) bool { return !l.conduct.told })
	switch {
	case !b.Page(book.FirstSeed).Blank():
		s.sign(b, b.inQuestion(), inReach) // a silent one may be dead, and its successor would count twice
	case allHeard && len(inReach) > 0:
		s.sign(b, []book.Page{{Seed: book.FirstSeed}}, holders)
	default:
		b.waiting = len(inReach) > 0
		return
	}
	pages := b.inQuestion()
	clear(b.touched)
	// Those that serve go first, so that a gateway which hears of a newcomer's admission has heard whom that has cost its place.
	for _, l := range inReach {
		if l.admitted() {
			s.judgeAdmitted(l, pages, holders, now)
		}
	}
	for _, l := range inReach {
		if l.conduct.told && l.conduct.standing < wire.Admitted {
			s.judgeNewcomer(l, pages, holders, allHeard, now)
		}
	}
}

func (s *Gateway) sign(b *stageBook, pages []book.Page, holders []*listing) {
	holders = slices.DeleteFunc(slices.Clone(holders), s.refused)
	var eldest *listing
	if at := slices.IndexFunc(holders, (*listing).admitted); at >= 0 {
		eldest = holders[at]
	}
	signatures := map[uint64][]book.Signature{}
	for _, page := range pages {
		if page.Final() {
			continue
		}
		for _, l := range holders {
			signature := book.Signature{Host: l.Host, Digest: l.conduct.answers[page.Seed], Eldest: l == eldest}
			shares := func(other *listing) bool {
				return other.mayLead(page) && other.conduct.answers[page.Seed] == signature.Digest
			}
			if signature.Digest != 0 && !l.conduct.failed && (shares(l) || slices.ContainsFunc(holders, shares)) {
				signatures[page.Seed] = append(signatures[page.Seed], signature)
			}
		}
	}
	if len(signatures) > 0 {
		b.update(b.Sign(signatures))
	}
}

// mayLead reports whether a holder's answer counts though no other gives it. Any other holder may have lost
// unjustly, so it can still back one.
func (l *listing) mayLead(page book.Page) bool {
	if page.Blank() && page.Seed != book.FirstSeed {
		return l.admitted() && l.conduct.refutedAt == 0
	}
	return l.conduct.standing != wire.Convicted
}

// refused reports whether a holder is about to be refused the name that it came to take over.
func (s *Gateway) refused(l *listing) bool {
	predecessor := s.view.byName[roster.PublicName(l.Name)]
	return !l.admitted() && predecessor != nil && predecessor.info.Contradicts(l.info)
}

func (s *Gateway) shareNews(b *stageBook, holders []*listing, now clock.Time) {
	news, exists := b.Since(b.shared)
	if !exists {
		return
	}
	_, gateways := s.colleagues()
	onlyGrows := b.Edition == b.shared.Edition && !slices.ContainsFunc(news.Pages, decisive)
	if onlyGrows && now-b.sharedAt < time.Duration(gateways)*shareEvery {
		b.waiting = true
		return
	}
	b.shared, b.sharedAt = b.Book, now
	for _, l := range holders {
		if l.conduct.greeted && (!l.Foreign || !onlyGrows) { // a foreign one has gateways of its own
			s.Advise(&l.peer, &wire.Pages{Book: news}, now)
		}
	}
}

// askForDrafts has each writer draw inputs of its own, so that one which ends an engine ends only that one.
func (s *Gateway) askForDrafts(b *stageBook, holders []*listing, now clock.Time) {
	if b.Full() || b.Page(book.FirstSeed).Blank() || s.config.Spec.Inexact {
		return
	}
	fit := slices.DeleteFunc(holders, func(l *listing) bool {
		return !l.admitted() || l.conduct.answers[book.FirstSeed] == 0 || l.Leaving || l.Foreign
	})
	var chosen []*listing
	for _, neighbours := range []bool{false, true} { // only other machines make a page final
		for _, l := range fit {
			taken := func(other *listing) bool { return other == l || other.Host == l.Host && !neighbours }
			if len(chosen) < writers && !slices.ContainsFunc(chosen, taken) {
				chosen = append(chosen, l)
			}
		}
	}
	for _, l := range chosen {
		if !l.conduct.drafts {
			l.conduct.drafts = true
			s.Advise(&l.peer, &wire.Draft{}, now)
		}
	}
}
