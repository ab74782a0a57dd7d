package wire

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
)

// Tally is an answer that has won a vote, with the most backing that it has had at one time.
// If the vote was drawn, Answer is 0 and the backing is that of either side.
type Tally struct {
	Answer   uint64
	Machines int
	// Machine and Processes are set if there was only one machine.
	Machine   string
	Processes int
}

// Compare orders tallies by their backing.
func (t Tally) Compare(other Tally) int {
	return cmp.Or(t.Machines-other.Machines, t.Processes-other.Processes)
}

func (t *Tally) fields(c *codec.Codec) {
	c.Uint64(&t.Answer)
	c.Count(&t.Machines)
	c.String(&t.Machine)
	c.Count(&t.Processes)
}

// MaxDisputes is how many a stage keeps. Beyond that, the oldest is forgotten.
const MaxDisputes = 32

// Dispute is the input of a [Check] on which holders have differed.
type Dispute struct {
	// Seed names the dispute, and Number gives its age.
	Seed     uint64
	Number   int
	Specimen Specimen
	// Right is the answer that has won, if one has.
	Right Tally
	// Only, if set, is the one machine whose processes must give that answer. It has since given another, and either may be wrong.
	Only string
}

// Open reports whether the vote still waits for absent machines.
func (d Dispute) Open() bool { return d.Right.Answer == 0 }

func (d Dispute) supersedes(other Dispute) bool {
	return cmp.Or(d.Right.Compare(other.Right), d.Number-other.Number, cmp.Compare(d.Right.Answer, other.Right.Answer)) > 0
}

func disputeFields(c *codec.Codec, d *Dispute) {
	c.Uint64(&d.Seed)
	c.Count(&d.Number)
	d.Specimen.fields(c)
	d.Right.fields(c)
	c.String(&d.Only)
}

// Docket is what the votes on one stage have shown. Owners and holders tell each other, so that
// a vote outlasts its voters. It only ever grows, so the telling comes to an end.
type Docket struct {
	// First is the outcome of the vote on first answers.
	First Tally
	// Machines is the most that have been admitted at one time.
	Machines int
	// Reference is the fresh input on which the most holders have agreed. It speaks for them when they are gone.
	Reference Dispute
	// Contested says that holders have differed.
	Contested bool
	// Disputes has the oldest first. The list is never changed in place, so it can be shared.
	Disputes []Dispute
}

// Dispute returns the one that a seed names.
func (k Docket) Dispute(seed uint64) (d Dispute, exists bool) {
	if i := slices.IndexFunc(k.Disputes, func(d Dispute) bool { return d.Seed == seed }); i >= 0 {
		return k.Disputes[i], true
	}
	return d, false
}

func (k Docket) lacks(d Dispute) bool {
	known, exists := k.Dispute(d.Seed)
	return !exists || d.supersedes(known)
}

// With returns the docket with what another adds to it.
func (k Docket) With(other Docket) Docket {
	outweighed := k.First.Compare(other.First) < 0
	if k.First.Answer != other.First.Answer {
		if outweighed {
			return other
		}
		return k
	}
	if outweighed {
		k.First = other.First
	}
	k.Machines, k.Contested = max(k.Machines, other.Machines), k.Contested || other.Contested
	if other.Reference.supersedes(k.Reference) {
		k.Reference = other.Reference
	}
	for _, d := range other.Disputes {
		if k.lacks(d) {
			all := append(slices.DeleteFunc(slices.Clone(k.Disputes), func(old Dispute) bool { return old.Seed == d.Seed }), d)
			slices.SortFunc(all, func(a, b Dispute) int { return cmp.Or(a.Number-b.Number, cmp.Compare(a.Seed, b.Seed)) })
			k.Disputes = all[max(len(all)-MaxDisputes, 0):]
		}
	}
	return k
}

// Since returns the messages that tell what the docket adds to an older one.
func (k Docket) Since(older Docket) (news []*Findings) {
	part := Docket{First: k.First, Machines: k.Machines, Contested: k.Contested}
	if k.First != older.First || k.Machines != older.Machines || k.Contested != older.Contested {
		news = append(news, &Findings{Docket: part})
	}
	if k.Reference != older.Reference {
		m := &Findings{Docket: part}
		m.Reference = k.Reference
		news = append(news, m)
	}
	for _, d := range k.Disputes {
		if older.lacks(d) {
			part.Disputes = []Dispute{d}
			news = append(news, &Findings{Docket: part})
		}
	}
	return news
}

// Findings tells a part of a [Docket]. It has at most one input, since a specimen can be large.
type Findings struct {
	Docket
	// Afresh says that the holder has only what follows, whatever it was sent on an earlier link.
	Afresh bool
}

func (*Findings) kind() uint8 { return kindFindings }
func (m *Findings) fields(c *codec.Codec) {
	m.First.fields(c)
	c.Count(&m.Machines)
	disputeFields(c, &m.Reference)
	c.Bool(&m.Contested)
	codec.List(c, &m.Disputes, disputeFields)
	c.Bool(&m.Afresh)
}
