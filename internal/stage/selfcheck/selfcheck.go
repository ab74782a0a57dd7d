// Package selfcheck compares one engine with its stage's book of answers. It says which input to compute next,
// and what the result means. The holder makes the calls, and decides when the engine has time for them.
package selfcheck

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/wire"
)

const (
	// Thorough is how many known pages an engine must get right before its word counts against a peer.
	Thorough = 8
	// maxBatch is the most answers that wait to be told together. Each batch costs messages, and may cost a write.
	maxBatch = 32
)

// Need says how soon an input should be computed.
type Need int

// The needs, the least first.
const (
	None    Need = iota
	Routine      // pages are checked in turn
	Writing      // the process is one of those that write the book
	Urgent       // some process waits for the answer
	Dissent      // there is a dispute, which must be cleared up whatever it costs
)

// Sheet is one process's copy of the book, and its own answers.
type Sheet struct {
	book    book.Book
	hasBook bool              // a gateway has sent all of its own
	own     map[uint64]uint64 // by seed; 0 if the engine returned an error
	failed  uint64            // see wire.Answers
	trial   trial
	again   uint64 // a page that has just caught a peer, whose fault this engine may have come to share
	entry   int    // how many more pages to compute before the first request
	turn    int
	random  *rand.Rand
	fresh   uint64 // chooses the next known page, and the next draft's seed

	drafting       bool
	drafts, unsent []wire.Result
	admitted       bool
	toldPages      int
	toldExamined   bool
}

// trial is an answer that the book does not back. Others will be held to it, so the engine first has to
// get known pages right, and then give the same answer again.
type trial struct {
	wire.Result
	changed bool // it has given another answer instead
	known   int  // how many such pages are left
}

// New returns a sheet with an engine's answer to the first page, which may be 0. The engine is to compute up to
// entry more pages before it gets work.
func New(first uint64, entry int, random *rand.Rand) *Sheet {
	s := &Sheet{own: map[uint64]uint64{}, entry: entry, random: random, turn: random.IntN(book.MaxPages), fresh: random.Uint64()}
	if first != 0 {
		s.own[book.FirstSeed] = first
	}
	return s
}

// Book returns the process's copy.
func (s *Sheet) Book() book.Book { return s.book }

// Learn takes a gateway's book, or a part of it, and reports whether that was news. Most gateways send the same.
func (s *Sheet) Learn(m *wire.Pages) (news bool) {
	if _, news = m.Book.Since(s.book); !news && (s.hasBook || !m.Whole) {
		return false
	}
	edition := s.book.Edition
	for _, p := range m.Book.Pages {
		if p.Caught && !m.Whole && !s.book.Page(p.Seed).Caught {
			s.again = p.Seed
		}
	}
	s.book, s.hasBook = s.book.With(m.Book), s.hasBook || m.Whole
	if s.book.Edition != edition || len(s.own) > 2*book.MaxPages {
		maps.DeleteFunc(s.own, func(seed, _ uint64) bool { return seed != book.FirstSeed && !s.book.Has(seed) })
	}
	return true
}

// Draft has the process write one batch of new pages, and reports whether it was not doing that already.
func (s *Sheet) Draft() (news bool) {
	news, s.drafting = !s.drafting, true
	return news
}

// Admit ends the entry.
func (s *Sheet) Admit() { s.admitted = true }

func (s *Sheet) refuted(p book.Page) bool { return p.Refutes(s.own[p.Seed]) }

func (s *Sheet) untried(p book.Page) bool {
	_, tried := s.own[p.Seed]
	return !tried
}

func (s *Sheet) unanswered(p book.Page) bool { return s.own[p.Seed] == 0 }

// nextForEntry has a newcomer answer every page, if a fault has been found on one that nobody has signed since.
func (s *Sheet) nextForEntry() uint64 {
	if s.admitted || s.entry <= 0 && s.first(caught, book.Page.Blank) == 0 {
		return 0
	}
	return s.first(s.untried, func(p book.Page) bool { return !p.Blank() })
}

// first returns the seed of the oldest page for which both conditions hold, or 0.
func (s *Sheet) first(one, other func(book.Page) bool) uint64 {
	if at := slices.IndexFunc(s.book.Pages, func(p book.Page) bool { return one(p) && other(p) }); at >= 0 {
		return s.book.Pages[at].Seed
	}
	return 0
}

func caught(p book.Page) bool { return p.Caught }

func open(p book.Page) bool { return !p.Final() }

// Next returns the input that the engine should compute.
func (s *Sheet) Next() (seed uint64, need Need) {
	if s.failed != 0 {
		return 0, None
	}
	if s.pressed() {
		return s.nextOfTrial(), Dissent
	}
	// A process that contradicts the book only helps to settle ties. Or a wrong pair of machines could go on to
	// outnumber the writer of a page that is too new to have other signatures.
	if slices.ContainsFunc(s.book.Pages, s.refuted) {
		outnumbered := func(p book.Page) bool { return p.Outnumbers(s.own[p.Seed]) }
		if seed = s.first(book.Page.Tied, s.untried); seed == 0 || s.first(s.refuted, outnumbered) != 0 {
			return 0, None
		}
		return seed, Urgent
	}
	if seed = cmp.Or(s.again, s.first(caught, s.untried), s.first(book.Page.Tied, s.untried), s.nextForEntry()); seed != 0 {
		return seed, Urgent
	}
	if s.trial.Seed != 0 {
		return s.nextOfTrial(), Writing
	}
	if seed = s.first(open, s.untried); seed != 0 && s.drafting {
		return seed, Writing
	} else if seed != 0 { // the writers' signatures are enough, so the rest of a large fleet need not hurry
		return seed, Routine
	}
	switch owed := s.first(book.Page.Urgent, s.unanswered); {
	case s.drafting && !s.book.Full():
		return book.NewSeed(len(s.book.Pages)+len(s.drafts), s.fresh), Writing
	case len(s.book.Pages) == 0:
		return 0, None
	case owed != 0 && s.turn%2 == 0: // the engine returned an error for it
		return owed, Routine
	}
	return s.book.Pages[s.turn%len(s.book.Pages)].Seed, Routine
}

func (s *Sheet) dissents() bool {
	return s.trial.changed || s.book.Page(s.trial.Seed).Refutes(s.trial.Digest)
}

// pressed reports whether others wait for the trial's outcome. Any other trial gives way to urgent pages.
func (s *Sheet) pressed() bool { return s.dissents() || s.book.Page(s.trial.Seed).Urgent() }

func (s *Sheet) nextOfTrial() (seed uint64) {
	if s.trial.known > 0 {
		seed = s.Known()
	}
	return cmp.Or(seed, s.trial.Seed)
}

// Known returns an input whose answer is beyond dispute for this process, or 0 if there is none.
func (s *Sheet) Known() uint64 {
	known := make([]uint64, 0, book.MaxPages)
	for _, p := range s.book.Pages {
		if p.Seed != book.FirstSeed && (!s.unanswered(p) || p.Final() && s.untried(p)) {
			known = append(known, p.Seed)
		}
	}
	// A short list would too often give the first page, which any fault that the engine was admitted with spares.
	if s.own[book.FirstSeed] != 0 && (len(known) == 0 || len(known) > Thorough) {
		known = append(known, book.FirstSeed)
	}
	if len(known) == 0 {
		return 0
	}
	return known[s.fresh%uint64(len(known))]
}

// Take notes a result, which is 0 if the engine returned an error. It reports whether that shows the engine to be sound.
func (s *Sheet) Take(seed, digest uint64) (passed bool) {
	page, earlier, onTrial := s.book.Page(seed), s.own[seed], s.trial
	s.turn, s.entry, s.fresh = s.turn+1, s.entry-1, s.random.Uint64()
	if s.again == seed {
		s.again = 0
	}
	if onTrial.Seed == seed {
		earlier, s.trial = onTrial.Digest, trial{}
	}
	switch answer := (wire.Result{Seed: seed, Digest: digest}); {
	case digest == 0:
		if s.untried(page) {
			s.own[seed] = 0
		}
		s.countKnown() // or an engine that keeps failing would be tried for ever, with no pause
	case earlier != 0 && digest != earlier:
		s.fail(seed, onTrial)
	case onTrial.Seed == seed:
		s.keep(onTrial.Result)
	case earlier != 0, digest == page.Right(), page.Final():
		if s.countKnown(); earlier == 0 {
			s.keep(answer)
		}
		return !slices.ContainsFunc(s.book.Pages, s.refuted) && !s.dissents()
	default:
		answer.Draft = !s.book.Has(seed)
		if s.trial = (trial{Result: answer, known: 1}); !page.Blank() {
			s.trial.known = min(Thorough, len(s.book.Pages))
		}
	}
	return false
}

// countKnown takes one page off those that the trial still needs.
func (s *Sheet) countKnown() {
	if s.trial.known--; s.trial.changed && s.trial.known <= 0 {
		s.failed = s.trial.Seed
	}
}

// fail first looks for an older page that shows the fault, if the book has no answer to this one. A restart is then held to that.
func (s *Sheet) fail(seed uint64, t trial) {
	if t.Seed == seed && !t.changed && s.book.Page(seed).Blank() && s.Known() != 0 {
		s.trial = trial{Result: t.Result, known: Thorough, changed: true}
	} else {
		s.failed = seed
	}
}

func (s *Sheet) keep(a wire.Result) {
	s.own[a.Seed] = a.Digest
	if a.Draft {
		s.drafts = append(s.drafts, a)
	} else if s.concernsOthers(s.book.Page(a.Seed)) {
		s.unsent = append(s.unsent, a)
	}
}

func (s *Sheet) concernsOthers(p book.Page) bool { return open(p) || p.Urgent() || s.refuted(p) }

// examined reports whether the engine has done all that it must before it gets work, and agrees with the book.
func (s *Sheet) examined() bool {
	_, need := s.Next()
	return s.hasBook && need < Urgent && s.failed == 0 && !slices.ContainsFunc(s.book.Pages, s.refuted)
}

// Answers returns what a gateway needs to know of some pages.
func (s *Sheet) Answers(pages []book.Page) *wire.Answers {
	m := &wire.Answers{Failed: s.failed}
	if !s.admitted && s.examined() {
		m.Examined, m.Pages = true, len(s.book.Pages)
	}
	for _, p := range pages {
		if p = s.book.Page(p.Seed); !s.unanswered(p) && s.concernsOthers(p) {
			m.List = append(m.List, wire.Result{Seed: p.Seed, Digest: s.own[p.Seed]})
		}
	}
	return m
}

// TakeNews returns what all gateways are now to be told, or nil.
func (s *Sheet) TakeNews() *wire.Answers {
	if s.admitted { // any other may get in after a clearing
		s.failed = cmp.Or(s.failed, s.first(s.refuted, book.Page.Final))
	}
	m := s.Answers(nil)
	pressing := func(a wire.Result) bool { p := s.book.Page(a.Seed); return p.Urgent() || s.refuted(p) }
	if len(s.unsent) >= maxBatch || slices.ContainsFunc(s.unsent, pressing) || s.first(open, s.untried) == 0 {
		m.List, s.unsent = s.unsent, nil
	}
	// A batch is small while the book is, since no page checks other machines until it has been told.
	if pages := len(s.book.Pages); len(s.drafts) >= max(min(pages/16, book.MaxPages-pages), 1) {
		m.List, s.drafts, s.drafting = append(m.List, s.drafts...), nil, false
	}
	if len(m.List) == 0 && (s.admitted || m.Examined == s.toldExamined && m.Pages == s.toldPages) && m.Failed == 0 {
		return nil
	}
	s.toldExamined, s.toldPages = m.Examined, m.Pages
	return m
}
