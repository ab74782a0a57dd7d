package wire

import (
	"math"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/book"
)

// This file has the messages by which an engine that computes wrongly is found and shut out.

// Standing is what checks have shown of a holder's engine.
type Standing uint8

// The standings. A holder only moves down this list, and gets work only while it is Admitted.
const (
	Unjudged  Standing = iota
	KeptOut            // it disagrees with the book, which may yet change
	Admitted           // it has agreed with the book
	Convicted          // it has changed an answer, or disagrees with the book after it was admitted
)

// Ruling tells a holder that it is KeptOut or Admitted.
type Ruling struct{ Standing Standing }

func (*Ruling) kind() uint8             { return kindRuling }
func (m *Ruling) fields(c *codec.Codec) { c.Byte((*uint8)(&m.Standing)) }

// Judged tells an owner a holder's standing, before its first [Report] and at each change.
type Judged struct {
	Standing Standing
	// First is set on a new link. Book is then the sum of the holder's book, which spares equal copies a trade.
	First bool
	Book  uint64
}

func (*Judged) kind() uint8 { return kindJudged }
func (m *Judged) fields(c *codec.Codec) {
	c.Byte((*uint8)(&m.Standing))
	c.Bool(&m.First)
	c.Uint64(&m.Book)
}

// Pages is a part of a stage's book. An owner sends what it has just learnt.
type Pages struct {
	Book book.Book
	// Whole is set if an owner sends all of its book, and in the holder's reply with all that this lacks.
	Whole bool
}

func (*Pages) kind() uint8 { return kindPages }
func (m *Pages) fields(c *codec.Codec) {
	book.Fields(c, &m.Book)
	c.Bool(&m.Whole)
}

// Result is a digest of what an engine has computed from a seed's input.
type Result struct {
	Seed, Digest uint64
	// Draft says that the answer is for a new page.
	Draft bool
}

// Answers has a holder's results for pages that are not final, or are urgent, or with which it disagrees.
type Answers struct {
	List []Result
	// Examined says that a newcomer has computed all the pages that it must, and agrees with its book, which has so many Pages.
	Examined bool
	Pages    int
	// Failed is the seed to which the engine has given two answers, or of a final page that it contradicts though admitted.
	Failed uint64
}

func (*Answers) kind() uint8 { return kindAnswers }
func (m *Answers) fields(c *codec.Codec) {
	codec.List(c, &m.List, func(c *codec.Codec, a *Result) {
		c.Uint64(&a.Seed)
		c.Uint64(&a.Digest)
		c.Bool(&a.Draft)
	})
	c.Bool(&m.Examined)
	c.Count(&m.Pages)
	c.Uint64(&m.Failed)
}

// Draft asks a holder for one batch of new pages.
type Draft struct{}

func (*Draft) kind() uint8         { return kindDraft }
func (*Draft) fields(*codec.Codec) {}

// Check asks a holder to check its engine now. [Checked] answers it.
type Check struct {
	// Thorough asks for several pages, whatever they cost, since a peer's conviction hangs on them.
	Thorough bool
}

func (*Check) kind() uint8             { return kindCheck }
func (m *Check) fields(c *codec.Codec) { c.Bool(&m.Thorough) }

// Checked has not Passed if the engine was wrong, returned an error, or had no time to spare.
type Checked struct{ Passed bool }

func (*Checked) kind() uint8             { return kindChecked }
func (m *Checked) fields(c *codec.Codec) { c.Bool(&m.Passed) }

// Convictions names holders whose results must not be used. Owners and holders tell each other.
type Convictions struct{ Makers Makers }

func (*Convictions) kind() uint8             { return kindConvictions }
func (m *Convictions) fields(c *codec.Codec) { m.Makers.fields(c) }

// Departed names holders that have left, and so can no longer be checked. What they made is not to be cached,
// unless they [Passed] a parting check.
type Departed struct{ Makers Makers }

func (*Departed) kind() uint8             { return kindDeparted }
func (m *Departed) fields(c *codec.Codec) { m.Makers.fields(c) }

// Makers has the low bits of the instances through whose engines some state has passed, oldest
// first. A list is never changed in place, so it can be shared.
type Makers []uint32

// Beyond these limits, the oldest are forgotten.
const (
	MaxMakers      = 16 // of one stage's state
	MaxConvictions = 1024
	MaxDeparted    = 1024
)

// Forgotten stands in a list for the makers that it had no room for, which may be any.
const Forgotten uint32 = math.MaxUint32

// Through returns the makers of state that has also passed through some more.
func (m Makers) Through(more ...uint32) Makers {
	all := m.With(MaxMakers+1, more...)
	if len(all) <= MaxMakers {
		return all
	}
	return Makers{Forgotten}.With(MaxMakers, all[2:]...)
}

// With returns the list with those added that it lacks, and no more than a limit in all.
func (m Makers) With(limit int, more ...uint32) Makers {
	added := slices.Clip(m)
	for _, maker := range more {
		if !slices.Contains(added, maker) {
			added = append(added, maker)
		}
	}
	return added[max(len(added)-limit, 0):]
}

// HasAny reports whether the list has one of some makers.
func (m Makers) HasAny(others ...uint32) bool {
	return slices.ContainsFunc(others, func(maker uint32) bool { return slices.Contains(m, maker) })
}

func (m *Makers) fields(c *codec.Codec) { codec.List(c, (*[]uint32)(m), (*codec.Codec).Uint32) }
