package wire

import (
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages by which an engine that computes wrongly is found and shut out.

// Standing is what checks have shown of a holder's engine.
type Standing uint8

// The standings. A holder only moves down this list, and gets work only while it is Admitted.
const (
	Unjudged  Standing = iota
	KeptOut            // its first answer has lost a vote, and may yet win one
	Admitted           // it has won one
	Convicted          // it has been admitted, and has then lost one
)

// Ruling gives a holder the outcome of a vote on its first answer: KeptOut or Admitted.
type Ruling struct{ Standing Standing }

func (*Ruling) kind() uint8             { return kindRuling }
func (m *Ruling) fields(c *codec.Codec) { c.Byte((*uint8)(&m.Standing)) }

// Judged tells an owner a holder's standing, before its first [Report] and at each change.
type Judged struct {
	Standing Standing
	// For is how long ago the holder was admitted.
	For time.Duration
	// Specimen is the holder's latest. One that has had no check also sends this message when it has its first.
	Specimen Specimen
}

func (*Judged) kind() uint8 { return kindJudged }
func (m *Judged) fields(c *codec.Codec) {
	c.Byte((*uint8)(&m.Standing))
	c.Span(&m.For)
	m.Specimen.fields(c)
}

// CheckDue asks one owner to compare the holder with its peers.
type CheckDue struct{ Specimen Specimen }

func (*CheckDue) kind() uint8             { return kindCheckDue }
func (m *CheckDue) fields(c *codec.Codec) { m.Specimen.fields(c) }

// Check asks a holder to compute a specimen, or else the made-up input that a seed stands for. [Checked] answers it.
type Check struct {
	Seed uint64
	// Again is for a second time. The holder then also repeats its first answer, and computes its [Docket]'s reference.
	Again bool
	// Disputed says that holders have differed on this input.
	Disputed bool
	Specimen Specimen
}

func (*Check) kind() uint8 { return kindCheck }
func (m *Check) fields(c *codec.Codec) {
	c.Uint64(&m.Seed)
	c.Bool(&m.Again)
	c.Bool(&m.Disputed)
	m.Specimen.fields(c)
}

// Checked has a digest of what a [Check] asked for. That is 0 if the engine failed, or had no time to spare.
type Checked struct {
	Check  // with no specimen
	Answer uint64
	// Changed says that the holder no longer gives its first answer.
	Changed bool
	// Reference is its answer to the reference that has ReferenceSeed.
	ReferenceSeed, Reference uint64
	// Pass is what the holder is to be told if Answer is right, unless it is empty.
	Pass Passed
}

func (*Checked) kind() uint8 { return kindChecked }
func (m *Checked) fields(c *codec.Codec) {
	m.Check.fields(c)
	c.Uint64(&m.Answer)
	c.Bool(&m.Changed)
	c.Uint64(&m.ReferenceSeed)
	c.Uint64(&m.Reference)
	m.Pass.fields(c)
}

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
