package wire

import (
	"cmp"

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

// FailedExam is the input of a [Check] on which a holder was outvoted, and the answer that won.
type FailedExam struct {
	// Number counts a stage's failed exams. With 0, there has been none.
	Number   int
	Seed     uint64
	Specimen Specimen
	Right    Tally
}

// Findings are what the votes on one stage have settled. Owners and holders tell each other, so that
// the outcome of a vote outlasts its voters.
type Findings struct {
	// First is the outcome of the vote on first answers.
	First Tally
	// Contested says that some holder has lost a vote.
	Contested bool
	// Exam is the latest.
	Exam FailedExam
}

// With returns the findings with what others add to them. They only ever grow, so the telling comes to an end.
func (m Findings) With(other Findings) Findings {
	outweighed := m.First.Compare(other.First) < 0
	if m.First.Answer != other.First.Answer {
		if outweighed {
			return other
		}
		return m
	}
	if outweighed {
		m.First = other.First
	}
	if cmp.Or(m.Exam.Number-other.Exam.Number, m.Exam.Right.Compare(other.Exam.Right)) < 0 {
		m.Exam = other.Exam
	}
	m.Contested = m.Contested || other.Contested
	return m
}

func (*Findings) kind() uint8 { return kindFindings }
func (m *Findings) fields(c *codec.Codec) {
	m.First.fields(c)
	c.Bool(&m.Contested)
	c.Count(&m.Exam.Number)
	c.Uint64(&m.Exam.Seed)
	m.Exam.Specimen.fields(c)
	m.Exam.Right.fields(c)
}
