package link

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// Tick does what has come due. Call it after every event, and at [Table.Deadline].
func (t *Table) Tick(now clock.Time) {
	t.advance(now)
	// Sweeping early, while the process is awake anyway, saves most wake-ups.
	if now >= min(t.nextSweep()-sweepEvery/2, t.redialAt) {
		t.sweep(now)
	}
}

// Deadline is the latest time for the next Tick.
func (t *Table) Deadline() clock.Time { return min(t.nextSweep(), t.redialAt) }

func (t *Table) nextSweep() clock.Time {
	switch {
	case t.busy:
		return t.sweptAt + sweepEvery
	case len(t.sessions) > 0:
		return t.sweptAt + idleSweepEvery
	}
	return clock.Never
}

// advance notes the time. A long gap means that this process was idle or frozen, and either way
// it must listen for a while before it may call a peer silent.
func (t *Table) advance(now clock.Time) {
	if now-t.now > maxTickGap {
		t.awakeAt = now
	}
	t.now = now
	if !t.Leased(now) {
		t.unleasedAt = now
	}
}

func (t *Table) sweep(now clock.Time) {
	last := t.sweptAt
	t.sweptAt, t.redialAt, t.busy = now, clock.Never, false
	for len(t.loose) > 0 && now-max(t.loose[0].since, t.awakeAt) > connectTimeout {
		t.network.Close(t.loose[0].conn)
		t.loose = t.loose[1:]
	}
	t.sweepProbes(now)
	t.sweepBridges(now)
	t.sweeping = append(t.sweeping[:0], t.sessions...) // handlers may open and close sessions
	t.hopeless = 0
	for _, s := range t.sweeping {
		if s.hopeless() {
			t.hopeless++
		}
	}
	for _, s := range t.sweeping {
		if !s.removed {
			s.age(last, now)
			s.sweep(now)
		}
	}
	clear(t.sweeping)
	t.busy = t.busy || len(t.loose) > 0 || slices.ContainsFunc(t.sessions, (*Session).needsSweeps)
}

func (s *Session) needsSweeps() bool {
	return !s.up || s.closed || s.out.bytes > 0 || s.unacked > 0 || s.wantsProof || s.vouch && s.watch == 0 || s.reliedOn()
}

// reliedOn reports whether someone may be waiting on a connection that only this side can remake.
func (s *Session) reliedOn() bool { return s.dialer && s.users > 0 }

// age adds the time since the last sweep to connAge. If each pause began that anew, a machine that stalls
// every few seconds would never end an abandoned session.
func (s *Session) age(last, now clock.Time) {
	if s.connAt >= last {
		s.connAge = 0
	}
	s.connAge += now - max(last, s.connAt, s.table.awakeAt)
}

func (s *Session) sweep(now clock.Time) {
	t := s.table
	sinceConn := now - max(s.connAt, t.awakeAt)
	stall := min(sinceConn, s.Waiting(now))
	unused := s.dialer && s.users == 0
	switch {
	case s.exitedAt > 0 && now < s.exitedAt+lastWordsTime:
		t.redialAt = min(t.redialAt, s.exitedAt+lastWordsTime)
	case s.exitedAt > 0:
		t.end(s, Exited, now)
	case s.closed && now >= s.promised:
		t.remove(s, false)
	case s.out.bytes > maxBufferedBytes:
		t.end(s, Overflowed, now)
	case !s.up && (unused && s.failures > 1 || !s.dialer && !s.patient && s.connAge > abandonAfter):
		t.end(s, Abandoned, now)
	case unused && !s.closed && now-s.usedAt > idleAfter:
		s.Close()
		t.handler.Closed(s, Abandoned, now)
	case s.conn == 0:
		s.redial(now)
	case !s.up && sinceConn > connectTimeout:
		s.disconnect(now)
	case s.up && stall > s.hangUpAfter():
		s.lastStall = s.hangUpAfter()
		s.disconnect(now)
	case s.up && min(stall, s.Silence(now)) > s.patience() && s.mayTryRival(now):
		s.rivalFrom = now + rivalEvery
		s.TryNewConnection()
	case s.up:
		s.startWatch()
		s.leaveBridge(now)
		switch {
		case s.reliedOn() && now-max(s.heardAt, s.spokeAt) >= probeAfter && t.Leased(now): // with no lease, every link is quiet
			s.probe()
		case s.unacked > 0 && s.ackIsDue(now):
			s.acknowledge()
		case s.owesAck || s.wantsProof || s.out.open():
			s.touch()
		}
	}
}

// mayTryRival reports whether to dial beside a stalled connection. Hanging up would silence a path that is only slow for several more round trips.
func (s *Session) mayTryRival(now clock.Time) bool {
	return s.dialer && s.rival == 0 && now >= s.rivalFrom
}

// hangUpAfter is how long a connection may stall.
func (s *Session) hangUpAfter() time.Duration {
	if s.ackedAt <= s.connAt {
		// The last new connection was no cure. The path may be slow, and each one starts a large frame again.
		return max(slowStall, 2*s.lastStall)
	}
	return slowStall
}
