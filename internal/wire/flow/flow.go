// Package flow is the two ends of a subscription to a log. Owners and holders both use both.
package flow

import (
	"hash/crc32"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/wire"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Extend returns the checksum of a log after more bytes. That of an empty log is 0.
func Extend(sum uint32, more []byte) uint32 { return crc32.Update(sum, castagnoli, more) }

// Appended returns the four bytes, as a little-endian number, that took a log from one checksum to the next.
func Appended(before, after uint32) uint32 {
	// A CRC adds them to its register and shifts that 32 times. Each shift can be undone.
	register := ^after
	for range 32 {
		if register>>31 == 1 {
			register = (register^crc32.Castagnoli)<<1 | 1
		} else {
			register <<= 1
		}
	}
	return register ^ ^before
}

// Feed is the sending end.
type Feed struct {
	Link   *link.Session
	Credit int
	// Rewound is set by Rewind, and must be cleared for the next loss of an epoch.
	Rewound bool
	next    wire.Data // From is the next position to send
}

// NewFeed returns the feed that a subscription asks for.
func NewFeed(s *link.Session, m *wire.Subscribe) Feed {
	return Feed{Link: s, Credit: m.Credit, next: wire.Data{Pair: m.Pair, From: m.From}}
}

// Pair returns the feed's reader and source.
func (f *Feed) Pair() wire.Pair { return f.next.Pair }

// Next returns the first position that has not been sent.
func (f *Feed) Next() int { return f.next.From }

// Skip counts positions as sent, by a caller that sends them itself.
func (f *Feed) Skip(count int) { f.next.From += count }

// Pump sends the log's positions below upTo, as far as credit goes. It reports whether it
// stopped for a congested link, and must be called again. A lone position never waits for that.
func (f *Feed) Pump(log *blocks.Array, upTo int) (congested bool) { return f.PumpWith(log, nil, upTo) }

// PumpWith is Pump for a log whose checksums, by length, go with it, unless they are nil. See [wire.SumsTokens].
func (f *Feed) PumpWith(log *blocks.Array, sums []uint32, upTo int) (congested bool) {
	for upTo = min(upTo, f.Credit); f.next.From < upTo; f.next.From += f.next.Count {
		count := upTo - f.next.From
		bulk := count > 1
		if bulk {
			room := f.Link.Room()
			if room == 0 {
				return true
			}
			count = min(count, (room-1)/len(log.At(f.next.From))+1)
		}
		var outputs []byte
		outputs, f.next.Count = log.Run(f.next.From, count)
		var ownSums []uint32
		if sums != nil {
			ownSums = sums[f.next.From+1:][:f.next.Count]
		}
		switch {
		case len(outputs) >= link.LeastLoan:
			wire.LendData(f.Link, &f.next, ownSums, outputs, log.Lend(f.next.From))
		case sums == nil:
			wire.SendData(f.Link, &f.next, outputs)
		default:
			wire.SendDataWithSums(f.Link, &f.next, ownSums, outputs)
		}
		if bulk {
			f.Link.SentBulk()
		}
	}
	return false
}

// Rewind takes a [wire.Rewind]. Those of one loss come in order, so only the first counts.
func (f *Feed) Rewind(m *wire.Rewind) {
	if !f.Rewound {
		f.next.From, f.Rewound = min(f.next.From, m.From), true
	}
}

// IsStale reports whether some positions come from an epoch that their sender has lost. If so, it tells that they are thrown away.
func IsStale(coder *wire.Coder, s *link.Session, m *wire.Data) bool {
	if s.Disowned() {
		coder.Send(s, &wire.Rewind{Data: *m})
	}
	return s.Disowned()
}

// Inlet is the reading end. Its cursor outlives any one source.
type Inlet struct {
	wire.Pair
	// Link is nil while the inlet is sealed, or waits for a link.
	Link *link.Session
	// Cursor is the number of positions accepted.
	Cursor int
	credit int
}

// Subscribe starts reading the inlet's Source at the cursor, on the terms in m.
func (in *Inlet) Subscribe(coder *wire.Coder, s *link.Session, m wire.Subscribe) {
	in.Link, in.credit = s, m.Credit
	m.Pair, m.From = in.Pair, in.Cursor
	s.Hold()
	coder.Send(s, &m)
}

// Credit is how far the source may send.
func (in *Inlet) Credit() int { return in.credit }

// CatchUp asks the source of a copy for all that it has.
func (in *Inlet) CatchUp(coder *wire.Coder) {
	if in.Link != nil {
		coder.Send(in.Link, &wire.Credit{Pair: in.Pair, UpTo: in.credit, CatchUp: true})
	}
}

// Grant raises the credit, once that would add at least step positions.
func (in *Inlet) Grant(coder *wire.Coder, credit, step int) {
	if in.Link != nil && credit >= in.credit+step {
		in.credit = credit
		coder.Send(in.Link, &wire.Credit{Pair: in.Pair, UpTo: credit, Accepted: in.Cursor})
	}
}

// Seal stops accepting the source.
func (in *Inlet) Seal(coder *wire.Coder) {
	if in.Link != nil {
		coder.SendLater(in.Link, &wire.Unsubscribe{Pair: in.Pair})
		in.Link.Release()
	}
	in.Link, in.Source = nil, 0
}

// Trim takes off the front of a message what is below the cursor, if some of it is not, and returns
// how many positions that was. Messages overlap when a reader subscribes twice to one source.
func (in *Inlet) Trim(m *wire.Data) int {
	had := in.Cursor - m.From
	if had <= 0 || had >= m.Count {
		return 0
	}
	m.From, m.Count = in.Cursor, m.Count-had
	return had
}

// Accept moves the cursor over a message, if it is the next one from the inlet's source.
// Anything else is fenced or a duplicate, and the caller must throw it away.
func (in *Inlet) Accept(s *link.Session, m *wire.Data) bool {
	if s != in.Link || m.Source != in.Source {
		return false
	}
	if m.From != in.Cursor || m.From+m.Count > in.credit {
		return false
	}
	in.Cursor += m.Count
	return true
}
