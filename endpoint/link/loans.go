package link

import "slices"

// This file sends bulk data from where it lies. Other messages are copied into their frames.

// LeastLoan is the size from which copying a message costs more than a frame of its own.
const LeastLoan = 32 << 10

// Loan stands for bytes that stay as they are until it is returned.
type Loan interface{ Return() }

// Gatherer is a [Network] that can send a frame from two slices.
type Gatherer interface {
	// SendSplit is Send for the frames heads[i] followed by tails[i].
	SendSplit(conn ConnID, heads, tails [][]byte)
}

// Lend is [Session.Send] for a body that the session may keep until the peer has it. It returns the loan then, or when it ends.
func (s *Session) Lend(head, body []byte, loan Loan) {
	if s.closed || len(body) < LeastLoan || s.table.gatherer == nil {
		s.Send(head, body)
		loan.Return()
		return
	}
	s.beginWaiting()
	s.out.lend(head, body, loan)
	s.noteQueued()
	s.touch()
}

// lend ends the open frame with a message whose body stays where it is.
func (o *outbox) lend(head, body []byte, loan Loan) {
	if o.used-o.start > maxChunkBytes { // with the body it could be too large for a frame
		o.closeFrame()
	}
	copy(o.reserveMessage(len(head), len(body)), head)
	o.closeFrame()
	frame := &o.frames[len(o.frames)-1]
	frame.tail, frame.loan = body, loan
	o.bytes += len(body)
}

func returnLoans(frames []outFrame) {
	for i := range frames {
		if loan := frames[i].loan; loan != nil {
			loan.Return()
		}
	}
}

// send puts frames on the connection. The first of them are the heads of some of the outbox's.
func (s *Session) send(heads [][]byte, numbered []outFrame) {
	t := s.table
	if !slices.ContainsFunc(numbered, func(f outFrame) bool { return f.loan != nil }) {
		t.network.Send(s.conn, heads)
		return
	}
	t.tails = slices.Grow(t.tails[:0], len(heads))[:len(heads)]
	for i := range numbered {
		t.tails[i] = numbered[i].tail
	}
	t.gatherer.SendSplit(s.conn, heads, t.tails)
	clear(t.tails)
}
