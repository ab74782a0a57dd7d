package link

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// Received takes one frame from a connection. The frame is not kept.
func (t *Table) Received(conn ConnID, frame []byte, now clock.Time) {
	t.advance(now)
	s := t.conns[conn]
	switch {
	case s == nil && t.probeOn(conn) != nil:
		t.takeSuspectsAnswer(t.probeOn(conn), frame)
	case s == nil && t.bridges[conn] != nil:
		t.carry(t.bridges[conn], conn, frame, now)
	case s == nil:
		t.greet(conn, frame, now)
	case conn == s.bridging:
		s.crossBridge(now)
	case conn == s.rival:
		s.takeOvertaken(frame, now)
	case !s.up:
		s.takeAnswer(frame, now)
	case len(frame) > 0 && frame[0] == frameWelcome:
		s.takeNewName(frame, now)
	case len(frame) > 0 && frame[0] == frameCheck:
		s.takeCheck(frame, now)
	case len(frame) > 0 && frame[0] == frameFinding:
		s.takeFinding(frame)
	case len(frame) > 0 && frame[0] == frameCourt && t.court != nil:
		t.court.Take(s, frame[1:], now)
	default:
		s.takeFrame(frame, now)
	}
}

func (s *Session) takeFrame(frame []byte, now clock.Time) {
	t := s.table
	h, body, ok := s.readHeader(frame)
	numbered := h.kind == frameData || h.kind == frameFlight || h.kind == frameBye
	expected := s.received
	if numbered {
		expected++
	}
	if !ok || h.sequence > expected {
		s.disconnect(now) // a frame is missing or broken; a new connection sends it again
		return
	}
	if t.hangUp(&s.bridging); !s.Bridged() {
		t.hangUp(&s.rival)
	}
	s.takeHeader(&h, now)
	if s.closed {
		if s.out.bytes == 0 || h.kind == frameBye {
			t.remove(s, true)
		} else if numbered {
			s.received = max(s.received, h.sequence)
		}
		return
	}
	s.deliverHeld(now)
	if !numbered || h.sequence < expected || s.closed {
		return
	}
	s.received++
	if h.kind == frameBye {
		s.retired = len(body) > 0
		s.takeBye(now)
		return
	}
	if len(body) == 0 { // a probe
		s.acknowledge()
		return
	}
	if s.unacked == 0 {
		s.unackedAt = now
	}
	t.busy, s.usedAt = true, now
	s.unacked += len(frame)
	if h.kind == frameFlight || s.unacked >= ackBytes || s.ackIsDue(now) {
		s.acknowledge()
	}
	if len(s.held) == 0 && s.Proven(now) {
		s.deliver(body, now)
		return
	}
	t.Stats.FramesHeld++
	s.held = append(s.held, slices.Clone(body))
	s.heldBytes += len(frame)
	if s.heldBytes > maxBufferedBytes {
		t.end(s, Overflowed, now)
	}
}

// takeOvertaken takes only the signs of life from a connection that a new one replaces. That will carry the messages again.
func (s *Session) takeOvertaken(frame []byte, now clock.Time) {
	if h, _, ok := s.readHeader(frame); ok {
		s.takeHeader(&h, now)
	}
}

func (s *Session) readHeader(frame []byte) (h header, body []byte, ok bool) {
	c := &s.table.codec
	c.StartReading(frame)
	h.fields(c)
	known := h.kind >= frameData && h.kind <= frameFlight
	return h, c.Rest(), c.Err() == nil && known && h.received <= s.sent
}

func (s *Session) takeHeader(h *header, now clock.Time) {
	s.heardAt, s.failures = now, 0
	s.arrived++
	s.offset.add(h, s.spokeAt, now)
	if h.sentAt > s.nonce {
		s.nonce, s.nonceAt = h.sentAt, now
	}
	// An echo counts from our last frame by the peer's clock, so after a long quiet it measures only their drift.
	fresh := h.echo-s.spokeAt < minStall && h.echo <= now
	if fresh && now-s.table.awakeAt > maxTickGap { // else the frame may have waited for us
		s.roundTrips.add(now - h.echo)
		s.queueing.add(now-h.echo, now)
	}
	if h.proof > h.echo { // the peer had a lease when it sent this
		s.askStands, s.lapsedAt = false, 0
	} else if s.lapsedAt == 0 {
		s.lapsedAt = now
	}
	s.provenUntil = max(s.provenUntil, h.proof)
	if now < s.provenUntil {
		s.wantsProof = false
	}
	if before := s.out.bytes; s.out.ack(h.received) {
		s.noteAcked(before-s.out.bytes, now)
		if before >= ackBytes {
			s.earned.Confirm(before-s.out.bytes, s.QuickestEver(), now)
		}
		s.noteLanded(h.sentAt, now)
		s.waitingAt, s.ackedAt = now, now
	}
	if h.kind == frameAsk {
		s.peerAsked = true
		if s.table.Leased(now) { // or else Renew answers
			s.acknowledge()
		}
	}
}

func (s *Session) deliverHeld(now clock.Time) {
	if len(s.held) == 0 || !s.Proven(now) {
		return
	}
	held := s.held
	s.held, s.heldBytes = nil, 0
	for _, body := range held {
		s.deliver(body, now)
	}
}

func (s *Session) deliver(body []byte, now clock.Time) {
	t := s.table
	for len(body) > 0 && !s.closed {
		var messages [][]byte
		size := len(body)
		messages, body = split(t.previewed[:0], body)
		s.noteDelivered(len(messages), size-len(body), now)
		if len(messages) == 0 {
			t.end(s, Garbled, now)
			return
		}
		if t.previewer != nil {
			t.previewer.Preview(messages)
		}
		for _, message := range messages {
			if s.disowned.delivered++; !s.closed && t.handler.Message(s, message, now) != nil {
				t.end(s, Garbled, now)
			}
		}
		clear(messages)
	}
}

// split cuts whole messages off a frame's body, as many as fit in the capacity of messages.
func split(messages [][]byte, body []byte) (_ [][]byte, rest []byte) {
	for len(messages) < cap(messages) && len(body) >= lengthBytes {
		end := lengthBytes + int(binary.LittleEndian.Uint32(body))
		if end > len(body) {
			break
		}
		messages, body = append(messages, body[lengthBytes:end]), body[end:]
	}
	return messages, body
}

// takeBye acknowledges a goodbye, which tells the peer that we rely on its lease no more.
func (s *Session) takeBye(now clock.Time) {
	s.owesAck = true
	s.flush(now)
	// The peer hangs up, because our doing so could destroy the acknowledgement.
	s.table.linger(s.conn, now)
	s.conn, s.promised = 0, 0
	s.table.end(s, Left, now)
}
