package link

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets a dialer reach its peer by way of a third node, which joins two connections and reads nothing that
// crosses them. To the session that is just another connection, so its order and its proofs hold from end to end.

const (
	// maxBridges is how many a node carries at once. It hangs up on further requests.
	maxBridges = 1024
	// directEvery is how often a session that uses a bridge dials its peer directly.
	directEvery = time.Second
)

// bridge is two connections that a node has joined for others.
type bridge struct {
	near, far ConnID
	open      bool // far has connected
	usedAt    clock.Time
}

// TryBridge asks the peer of another dialed session for a connection to this one's. That replaces the present
// connection unless a frame arrives on it first. It gives up its previous try.
func (s *Session) TryBridge(through *Session) {
	t := s.table
	if s.closed {
		return
	}
	t.hangUp(&s.bridging)
	s.bridging = t.newConn()
	t.conns[s.bridging] = s
	t.network.Dial(s.bridging, through.target.Address)
}

// Bridged reports whether a dialed session's connection goes by way of a third node.
func (s *Session) Bridged() bool { return s.conn != 0 && s.conn == s.bridged }

// crossBridge takes the third node's word that it has reached the peer.
func (s *Session) crossBridge(now clock.Time) {
	s.table.hangUp(&s.rival)
	s.rival, s.bridged, s.bridging = s.bridging, s.bridging, 0
	s.directAt = now + directEvery
	s.table.Connected(s.rival, now)
}

// leaveBridge goes back to a direct connection, if one can be made.
func (s *Session) leaveBridge(now clock.Time) {
	if s.Bridged() && now >= s.directAt {
		s.directAt = now + max(directEvery, 4*s.Margin())
		s.TryNewConnection()
	}
}

func (t *Table) beginBridge(near ConnID, address string, now clock.Time) {
	if len(t.bridges) >= 2*maxBridges || t.retired {
		t.network.Close(near)
		return
	}
	b := &bridge{near: near, far: t.newConn(), usedAt: now}
	t.bridges[b.near], t.bridges[b.far], t.busy = b, b, true
	t.network.Dial(b.far, address)
}

func (t *Table) openBridge(b *bridge) {
	b.open = true
	t.network.Send(b.near, [][]byte{{frameBridge}})
}

func (t *Table) carry(b *bridge, from ConnID, frame []byte, now clock.Time) {
	if !b.open {
		t.endBridge(b)
		return
	}
	to := b.near
	if from == b.near {
		to = b.far
	}
	b.usedAt = now
	t.network.Send(to, [][]byte{frame})
}

func (t *Table) endBridge(b *bridge) {
	for _, conn := range []ConnID{b.near, b.far} {
		delete(t.bridges, conn)
		t.network.Close(conn)
	}
}

// sweepBridges ends those whose ends have vanished without a word.
func (t *Table) sweepBridges(now clock.Time) {
	if len(t.bridges) == 0 {
		return
	}
	t.busy = true
	for _, conn := range slices.Sorted(maps.Keys(t.bridges)) {
		if b := t.bridges[conn]; b != nil && (now-b.usedAt > idleAfter || !b.open && now-b.usedAt > connectTimeout) {
			t.endBridge(b)
		}
	}
}
