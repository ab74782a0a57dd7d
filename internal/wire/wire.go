// Package wire is the messages that owners and holders exchange over links.
//
// A message is one byte of kind, then its fields in the order of its fields method. Changing any
// of that changes [Protocol]. A generation goes:
//
//	owner                holder of stage s            holder of stage s+1
//	Bind ------------------> |  ------------------------> |
//	                         | <---- Subscribe, Credit -- |     (stage 0 subscribes to the owner,
//	                         | ----- Data --------------> |      and the owner to the last stage)
//	  <----- Report -------- |
//	Permit ----------------> |
//	Unbind ----------------> |
//
// To replace a binding, the owner binds a spare, fences the old one (Yield and Yielded, or by
// waiting out the permit), sends Seal to each of its readers, and when all have answered Sealed
// sends Activate to the spare and Rewire to the readers.
package wire

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
)

// Protocol is the pipeline's version. Each node lists its own in the directory, and works only with
// its like. A change to these messages raises the revision, and leaves other users of links alone.
const (
	Protocol = link.Protocol + revision
	revision = 2
)

// Message is one of the types in this package, by pointer.
type Message interface {
	kind() uint8
	fields(c *codec.Codec)
}

const (
	kindData = iota + 1
	kindCopy
	kindSubscribe
	kindCredit
	kindUnsubscribe
	kindPermit
	kindBind
	kindYield
	kindSeal
	kindActivate
	kindRewire
	kindUnbind
	kindWarm
	kindReport
	kindReady
	kindYielded
	kindSealed
	kindDropped
	kindLoad
	kindSendCache
	kindChunk
	kindReused
	kindInCall
	kindKept
	kindWarning
	kindCrashed
	kindSecured
	kindRepeat
	kindGrant
	kindPreempt
	kindVacated
	kindNoRoom
	kindPause
	kindPaused
	kindSaved
	kindAdvanced
	kindTopUp
	kindLocate
	kindLocated
	kindIntroductions
	kindRemnant
	kindInherited
	kindDetour
	kindFlushed
	kindNotes
	kindRuling
	kindJudged
	kindDraft
	kindCheck
	kindChecked
	kindConvictions
	kindDeparted
	kindRelayed
	kindPassed
	kindIdleTurns
	kindCopyTurn
	kindTurnSent
	kindAnswers
	kindPages
	kindClaim
	kindClaimed
	kindUnclaim
	kindFindTurn
	kindFoundTurn
	kindLend
	kindTranscribed
	kindDrafted
	kindRewind
)

var makers = [...]func() Message{
	kindSubscribe: maker[Subscribe], kindCredit: maker[Credit],
	kindUnsubscribe: maker[Unsubscribe], kindPermit: maker[Permit], kindBind: maker[Bind],
	kindYield: maker[Yield], kindSeal: maker[Seal], kindActivate: maker[Activate],
	kindRewire: maker[Rewire], kindUnbind: maker[Unbind], kindWarm: maker[Warm],
	kindReport: maker[Report], kindReady: maker[Ready], kindYielded: maker[Yielded],
	kindSealed: maker[Sealed], kindDropped: maker[Dropped], kindLoad: maker[Load], kindAdvanced: maker[Advanced],
	kindSendCache: maker[SendCache], kindChunk: maker[Chunk],
	kindReused: maker[Reused], kindInCall: maker[InCall], kindKept: maker[Kept], kindWarning: maker[Warning], kindCrashed: maker[Crashed],
	kindSecured: maker[Secured], kindRepeat: maker[Repeat], kindGrant: maker[Grant],
	kindPreempt: maker[Preempt], kindVacated: maker[Vacated], kindNoRoom: maker[NoRoom], kindPause: maker[Pause], kindPaused: maker[Paused], kindSaved: maker[Saved],
	kindTopUp: maker[TopUp], kindLocate: maker[Locate], kindLocated: maker[Located], kindRemnant: maker[Remnant],
	kindInherited: maker[Inherited], kindDetour: maker[Detour], kindFlushed: maker[Flushed], kindNotes: maker[Notes], kindIntroductions: maker[Introductions],
	kindRuling: maker[Ruling], kindJudged: maker[Judged], kindDraft: maker[Draft], kindCheck: maker[Check],
	kindChecked: maker[Checked], kindConvictions: maker[Convictions], kindDeparted: maker[Departed],
	kindRelayed:   maker[Relayed],
	kindPassed:    maker[Passed],
	kindIdleTurns: maker[IdleTurns], kindCopyTurn: maker[CopyTurn], kindTurnSent: maker[TurnSent],
	kindAnswers: maker[Answers], kindPages: maker[Pages],
	kindClaim: maker[Claim], kindClaimed: maker[Claimed], kindUnclaim: maker[Unclaim],
	kindFindTurn: maker[FindTurn], kindFoundTurn: maker[FoundTurn], kindLend: maker[Lend],
	kindTranscribed: maker[Transcribed], kindDrafted: maker[Drafted], kindRewind: maker[Rewind],
}

func maker[T any, P interface {
	*T
	Message
}]() Message {
	return P(new(T))
}

// Coder encodes and decodes messages with no allocation for [Data] and [Copy]. It is for one goroutine.
type Coder struct {
	codec          codec.Codec
	head           []byte
	data           Data
	copy, sentCopy Copy
}

// Send queues a message that has no payload.
func (c *Coder) Send(s *link.Session, m Message) { c.SendWith(s, m, nil) }

// SendData queues a [Data] with its payload.
func SendData(s *link.Session, m *Data, payload []byte) {
	var head [dataBytes]byte
	m.put(&head)
	s.Send(head[:], payload)
}

// SendDataWithSums queues a [Data] of a log for which [SumsTokens] holds.
func SendDataWithSums(s *link.Session, m *Data, sums []uint32, outputs []byte) {
	s.Send(m.headWith(sums), outputs)
}

// SendCopy queues a [Copy] with its payload.
func (c *Coder) SendCopy(s *link.Session, m Copy, payload []byte) {
	c.sentCopy = m
	c.SendWith(s, &c.sentCopy, payload)
}

// SendWith queues a message with its payload.
func (c *Coder) SendWith(s *link.Session, m Message, payload []byte) { s.Send(c.encode(m), payload) }

// SendLater queues a message that may wait a tenth of a second for company.
func (c *Coder) SendLater(s *link.Session, m Message) { s.SendLater(c.encode(m)) }

func (c *Coder) encode(m Message) []byte {
	c.codec.StartWriting(append(c.head[:0], m.kind()))
	m.fields(&c.codec)
	c.head = c.codec.Rest()
	return c.head
}

// Decode returns a message and its payload. Both are valid only until the next call.
func (c *Coder) Decode(bytes []byte) (m Message, payload []byte, err error) {
	switch {
	case len(bytes) == 0 || bytes[0] == 0 || int(bytes[0]) >= len(makers):
		return nil, nil, codec.ErrMalformed
	case bytes[0] == kindData:
		if len(bytes) < dataBytes || !c.data.get((*[dataBytes]byte)(bytes)) {
			return nil, nil, codec.ErrMalformed
		}
		return &c.data, bytes[dataBytes:], nil
	}
	if bytes[0] == kindCopy {
		c.copy = Copy{}
		m = &c.copy
	} else {
		m = makers[bytes[0]]()
	}
	c.codec.StartReading(bytes[1:])
	m.fields(&c.codec)
	return m, c.codec.Rest(), c.codec.Err()
}
