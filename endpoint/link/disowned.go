package link

// A message waits for a proof of its sender's name, and a later name's will do. This file lets a handler tell the
// messages that were sent under a name which has since been lost, and may have another holder.

// disowned counts a session's messages.
type disowned struct {
	own       uint64 // that had been sent when this instance last lost a name
	peers     uint64 // likewise, by the peer's latest greeting
	delivered uint64
	nextFrame uint64 // the first that was begun after that loss, and so follows the greeting with the new name
}

// Disown is for an instance that is about to take another name, though its lease has ended.
func (t *Table) Disown() {
	for _, s := range t.sessions {
		s.disowned.own, s.disowned.nextFrame = s.out.messages, s.out.acked+uint64(len(s.out.frames))+1
	}
}

// Disowned reports whether the message that the handler has is from before its sender called [Table.Disown].
func (s *Session) Disowned() bool { return s.disowned.delivered <= s.disowned.peers }

// KnowsOfLoss reports whether the peer has surely heard of the latest [Table.Disown], if there was any.
func (s *Session) KnowsOfLoss() bool { return s.out.acked >= s.disowned.nextFrame }
