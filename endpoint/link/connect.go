package link

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
)

// Accepted registers a connection that a peer has made.
func (t *Table) Accepted(now clock.Time) ConnID {
	conn := t.newConn()
	t.linger(conn, now)
	return conn
}

// Connected reports that a dial has succeeded.
func (t *Table) Connected(conn ConnID, now clock.Time) {
	t.advance(now)
	if p := t.probeOn(conn); p != nil {
		t.greetSuspect(p)
	}
	if b := t.bridges[conn]; b != nil {
		t.openBridge(b)
	}
	s := t.conns[conn]
	if s == nil {
		return
	}
	if conn == s.bridging {
		t.network.Send(conn, [][]byte{append([]byte{frameBridge}, s.target.Address...)})
		return
	}
	if conn == s.rival { // the old one is heard until the welcome
		s.conn, s.rival, s.up = conn, s.conn, false
		s.attempt++
		t.Stats.Reconnects++
	} else {
		t.hangUp(&s.rival)
	}
	s.greetedOn, s.connAt = conn, now
	s.sendGreeting(frameHello, now)
}

// AwaitsWelcome reports whether a connection has been made, and the peer has yet to answer its hello.
func (s *Session) AwaitsWelcome() bool { return !s.up && s.conn != 0 && s.conn == s.greetedOn }

// TryNewConnection dials beside a connection that is silent, or a dial that hangs, and keeps whichever gets
// through first. It gives up its previous try, and makes none while the peer has yet to answer a hello.
func (s *Session) TryNewConnection() {
	t := s.table
	if s.AwaitsWelcome() || s.closed || s.conn == 0 {
		return
	}
	t.hangUp(&s.rival)
	s.rival = t.newConn()
	t.conns[s.rival] = s
	t.network.Dial(s.rival, s.target.Address)
}

// Broken reports that a connection or a dial has failed, or that a watch cannot tell.
func (t *Table) Broken(conn ConnID, now clock.Time) {
	t.advance(now)
	s := t.conns[conn]
	switch {
	case t.bridges[conn] != nil:
		t.endBridge(t.bridges[conn])
	case s == nil:
		t.forgetLoose(conn)
		t.network.Close(conn)
	case s.bridging == conn:
		t.hangUp(&s.bridging)
	case s.rival == conn:
		t.hangUp(&s.rival)
	case s.watch == conn:
		t.hangUp(&s.watch)
		t.busy = true
	case s.exitedAt > 0:
		t.end(s, Exited, now)
	default:
		s.brokenAt = now
		s.disconnect(now)
	}
}

// Exited reports that a watch has seen its process end. The news may have overtaken the process's
// last words, which can say what ended it. So a connection that is up is first read to its end.
func (t *Table) Exited(conn ConnID, now clock.Time) {
	t.advance(now)
	switch s := t.conns[conn]; {
	case s == nil:
	case s.up:
		s.exitedAt, t.redialAt = now, min(t.redialAt, now+lastWordsTime)
	default:
		t.end(s, Exited, now)
	}
}

func (t *Table) newConn() ConnID {
	t.lastConn++
	return t.lastConn
}

func (t *Table) hangUp(conn *ConnID) {
	if *conn != 0 {
		delete(t.conns, *conn)
		t.network.Close(*conn)
		*conn = 0
	}
}

// linger keeps a connection that belongs to no session, for a limited time.
func (t *Table) linger(conn ConnID, now clock.Time) {
	delete(t.conns, conn)
	t.loose = append(t.loose, looseConn{conn, now})
	t.busy = true
}

func (t *Table) forgetLoose(conn ConnID) bool {
	before := len(t.loose)
	t.loose = slices.DeleteFunc(t.loose, func(l looseConn) bool { return l.conn == conn })
	return len(t.loose) < before
}

func (s *Session) dial(now clock.Time) {
	t := s.table
	t.busy = true
	if len(t.names) == 0 {
		return // a hello must say who is calling
	}
	s.conn, s.connAt = t.newConn(), now
	s.attempt++
	s.failures++
	t.conns[s.conn] = s
	t.network.Dial(s.conn, s.target.Address)
}

// disconnect drops the connection, and has the dialer make another.
func (s *Session) disconnect(now clock.Time) {
	s.notePart(false)
	s.table.hangUp(&s.conn)
	s.up, s.connAt, s.table.busy = false, now, true
	if s.dialer && s.failures == 0 {
		s.table.Stats.Reconnects++
	}
	s.redial(now)
}

// redial dials at once the first time, and then ever less often. The first waits are much shorter
// than a permit, and so cannot be left to the next regular sweep.
func (s *Session) redial(now clock.Time) {
	wait := min(redialStep*clock.Time(s.failures), maxRedialWait)
	if s.hopeless() {
		wait = max(wait, redialSpacing*clock.Time(s.table.hopeless))
	}
	switch due := s.connAt + wait; {
	case !s.dialer:
	case now >= due:
		s.dial(now)
	default:
		s.table.redialAt = min(s.table.redialAt, due)
	}
}

func (s *Session) hopeless() bool { return !s.up && s.failures > hopefulDials }

func (s *Session) sendGreeting(kind uint8, now clock.Time) {
	t := s.table
	g := greeting{
		kind: kind, protocol: Protocol, session: s.id, attempt: s.attempt, resuming: s.everUp,
		from: Peer{Identity: t.names[len(t.names)-1], Instance: t.instance, Address: t.address}, to: s.target,
		received: s.received, sentAt: now, juror: t.juror, disowned: s.disowned.own,
	}
	t.sendFrame(s.conn, g.write)
}

// sendFrame sends a frame that has no number, at once.
func (t *Table) sendFrame(conn ConnID, fields func(*codec.Codec)) {
	t.codec.StartWriting(nil)
	fields(&t.codec)
	t.network.Send(conn, [][]byte{t.codec.Rest()})
}

// greet answers the first frame of an accepted connection.
func (t *Table) greet(conn ConnID, frame []byte, now clock.Time) {
	var hello greeting
	hello.read(&t.codec, frame)
	if hello.kind >= frameData && hello.kind <= frameCourt || !t.forgetLoose(conn) {
		return // left over from a session that has ended
	}
	s := t.accepted[hello.session]
	known := hello.to.Instance == t.instance && slices.Contains(t.names, hello.to.Identity)
	switch {
	case hello.kind == frameBridge:
		t.beginBridge(conn, string(frame[1:]), now)
	case hello.kind == frameHello && hello.protocol != Protocol:
		t.log.Warn("refused a node of another protocol version", "protocol", hello.protocol, "want_protocol", Protocol)
		t.refuse(conn, Refused, fmt.Sprintf("this node speaks protocol %d, not %d", Protocol, hello.protocol), now)
	case hello.kind != frameHello || t.codec.Err() != nil:
		t.log.Warn("dropped a connection that did not start with a hello")
		t.network.Close(conn)
	case !known && hello.to.Instance == t.instance, s != nil && hello.attempt <= s.attempt:
		t.network.Close(conn) // our claim is still on its way to us, or the dialer has moved on
	case !known || t.retired && s == nil:
		t.refuse(conn, Refused, fmt.Sprintf("this is not %s under epoch %v", hello.to.Name, hello.to.Epoch), now)
	case s == nil && hello.resuming:
		t.refuse(conn, Forgotten, "no such session", now)
	default:
		if s == nil {
			s = t.newSession(hello.session, now)
			t.accepted[s.id] = s
		}
		t.hangUp(&s.conn)
		s.conn, s.attempt, t.conns[conn] = conn, hello.attempt, s
		s.sendGreeting(frameWelcome, now)
		s.establish(&hello, now)
	}
}

func (t *Table) refuse(conn ConnID, why Reason, text string, now clock.Time) {
	t.network.Send(conn, [][]byte{append([]byte{frameRefusal, byte(why)}, text...)})
	t.linger(conn, now)
}

// takeAnswer reads the listener's answer to a hello.
func (s *Session) takeAnswer(frame []byte, now clock.Time) {
	t := s.table
	if len(frame) >= 2 && frame[0] == frameRefusal {
		why := Forgotten
		if Reason(frame[1]) != Forgotten {
			why = Refused
			t.Stats.Refusals++
			t.log.Info("a link was refused", "peer", s.target.Name, "cause", string(frame[2:min(len(frame), 300)]))
		}
		s.promised = 0 // the peer has no session, so it holds no proof
		t.end(s, why, now)
		return
	}
	var welcome greeting
	welcome.read(&t.codec, frame)
	if t.codec.Err() != nil || welcome.kind != frameWelcome || welcome.session != s.id {
		s.disconnect(now)
		return
	}
	s.establish(&welcome, now)
	s.startWatch()
}

func (s *Session) establish(g *greeting, now clock.Time) {
	s.noteName(g)
	s.table.hangUp(&s.rival)
	s.table.hangUp(&s.bridging)
	s.peer, s.up, s.everUp, s.connAt, s.heardAt = g.from, true, true, now, now
	s.juror, s.nonce, s.nonceAt, s.askStands = g.juror, g.sentAt, now, false
	if s.out.ack(g.received) {
		s.waitingAt, s.ackedAt = now, now
	}
	s.sent, s.owesAck, s.flight.first = s.out.acked, true, 0
	s.touch()
	if s.reachesJuror() {
		s.voidEarlierProofs()
		s.table.court.Met(s, now)
	}
}

func (s *Session) startWatch() {
	if s.vouch && s.watch == 0 {
		s.watch = s.table.newConn()
		s.table.conns[s.watch] = s
		s.table.network.Watch(s.watch, s.target.Address)
	}
}
