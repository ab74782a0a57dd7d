package holder

import (
	"slices"
	"sort"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps a long conversation on two holders between its turns. Owners know who else has a turn
// and whether they live, so the holder asks one of them now and then, and copies the turn where it says.

const (
	// longTurn is the time to compute a turn from which it is kept protected.
	longTurn           = 500 * time.Millisecond
	askAboutTurnsEvery = 2 * time.Second
	// maxTurnCopies bounds the tries, since a peer with no room keeps nothing.
	maxTurnCopies = 4
)

type idleTurns struct {
	list    []idleTurn // the oldest first
	askAt   clock.Time
	asks    int // each goes to the next owner
	due     bool
	sending chunkSender
	begun   uint64 // the hint of the latest turn for that
}

type idleTurn struct {
	keys      []wire.Key
	hint, end uint64    // see wire.TurnSent
	to        link.Peer // where it is due, or was last sent
	due       bool
	awaited   bool // see wire.CopyTurn
	copies    int
}

// noteIdleTurn is for a binding whose history has just been stored.
func (h *Holder) noteIdleTurn(b *binding, keys []wire.Key, now clock.Time) {
	prompt := b.prompt / h.chunkPositions
	if prompt == 0 || prompt > len(keys) || h.config.KeepTurns == 0 {
		return
	}
	if cost := max(h.costs.Bulk, h.config.WarmUpPace); cost > 0 && cost*time.Duration(b.computed()) < longTurn {
		return
	}
	h.cache.idle.add(idleTurn{keys: keys, hint: keys[prompt-1].Hint(), end: keys[len(keys)-1].Hint()}, now)
}

// takeTurn tells owners of a turn that a peer has sent, unless some of it found no room.
func (h *Holder) takeTurn(m *wire.TurnSent, now clock.Time) {
	if len(m.Keys) > 0 && !slices.ContainsFunc(m.Keys, func(key wire.Key) bool { return h.store.Named(key) == nil }) {
		h.cache.idle.add(idleTurn{keys: m.Keys, hint: m.Hint, end: m.End}, now)
		h.cacheMove.received = append(h.cacheMove.received, m.Hint, m.End)
	}
}

func (t *idleTurns) add(turn idleTurn, now clock.Time) {
	t.list = slices.DeleteFunc(t.list, func(other idleTurn) bool { return other.hint == turn.hint })
	if len(t.list) == 0 {
		t.askAt = now + askAboutTurnsEvery
	}
	t.list = append(t.list[max(len(t.list)+1-wire.MaxIdleTurns, 0):], turn)
}

// continued forgets the turns that a new binding goes on from, since that gets a standby.
func (t *idleTurns) continued(keys []wire.Key) {
	t.list = slices.DeleteFunc(t.list, func(turn idleTurn) bool {
		last := len(turn.keys) - 1
		return last < len(keys) && keys[last] == turn.keys[last]
	})
}

func (t *idleTurns) deadline(now clock.Time) clock.Time {
	switch {
	case t.due || t.sending.link != nil:
		return now + watchEvery
	case len(t.list) > 0:
		return t.askAt
	}
	return clock.Never
}

func (t *idleTurns) sends(hint uint64) bool { return t.sending.link != nil && t.begun == hint }

// findTurn answers with the latest turn that has a prefix.
func (h *Holder) findTurn(s *link.Session, m *wire.FindTurn) {
	t, found := &h.cache.idle, wire.FoundTurn{Prefix: m.Prefix}
	for _, turn := range t.list {
		has := m.Chunks > 0 && m.Chunks <= len(turn.keys) && turn.keys[m.Chunks-1].Hint() == m.Prefix
		switch {
		case !has || h.draining:
		case turn.due || t.sends(turn.hint):
			found.Hint, found.SentTo = turn.hint, 0
		case turn.copies < maxTurnCopies:
			found.Hint, found.SentTo = turn.hint, uint32(turn.to.Instance)
		}
	}
	h.coder.Send(s, &found)
}

func (t *idleTurns) takeCopyTurn(m *wire.CopyTurn) {
	if t.sends(m.Hint) {
		t.sending.awaited = t.sending.awaited || m.Awaited
	} else if i := slices.IndexFunc(t.list, func(turn idleTurn) bool { return turn.hint == m.Hint }); i >= 0 {
		turn := &t.list[i]
		turn.to, turn.due, turn.awaited, t.due = m.To, true, turn.awaited || m.Awaited, true
	}
}

func (h *Holder) tendIdleTurns(now clock.Time) {
	switch t := &h.cache.idle; {
	case t.sending.link != nil:
		if t.askAt = now + askAboutTurnsEvery; h.sendChunks(&t.sending, now) || h.draining {
			h.stopSending(&t.sending)
		}
	case h.draining: // see cachemove.go
		t.askAt, t.due = clock.Never, false
	case t.due:
		awaited := slices.ContainsFunc(t.list, func(turn idleTurn) bool { return turn.awaited })
		if awaited || h.reports.exposed < pace.MuchExposed { // running streams get their standbys first
			h.startTurnCopy(awaited, now)
		}
	case len(t.list) > 0 && now >= t.askAt:
		h.askAboutTurns(now)
	}
}

func (h *Holder) askAboutTurns(now clock.Time) {
	t := &h.cache.idle
	t.askAt = now + askAboutTurnsEvery
	t.list = slices.DeleteFunc(t.list, func(turn idleTurn) bool { return turn.copies == maxTurnCopies || h.keptOf(turn) == 0 })
	if t.asks++; len(t.list) == 0 || len(h.owners) == 0 {
		return
	}
	var m wire.IdleTurns
	for _, turn := range t.list {
		m.Hints = append(m.Hints, turn.hint)
	}
	if o := h.owners[t.asks%len(h.owners)]; !o.link.Stalled(now) {
		h.coder.Send(o.link, &m)
	}
}

// keptOf is how many chunks the store has of a turn. It forgets the last ones first.
func (h *Holder) keptOf(turn idleTurn) int {
	return sort.Search(len(turn.keys), func(i int) bool { return h.store.Named(turn.keys[i]) == nil })
}

func (h *Holder) sentOf(turn idleTurn) wire.TurnSent {
	return wire.TurnSent{Hint: turn.hint, End: turn.end, Keys: turn.keys[:h.keptOf(turn)]}
}

// startTurnCopy begins with the latest turn that is due, whose conversation is the likeliest to go on.
func (h *Holder) startTurnCopy(awaited bool, now clock.Time) {
	t := &h.cache.idle
	for i, turn := range slices.Backward(t.list) {
		if !turn.due || awaited && !turn.awaited {
			continue
		}
		sent := h.sentOf(turn)
		t.sending = chunkSender{link: h.links.Open(turn.to, now), turns: []wire.TurnSent{sent}, awaited: awaited}
		for _, key := range sent.Keys[min(t.sentBefore(turn), len(sent.Keys)):] {
			if c := h.store.Find(key, now); c != nil {
				t.sending.chunks = append(t.sending.chunks, c)
			}
		}
		t.list[i].due, t.list[i].awaited, t.list[i].copies, t.begun = false, false, turn.copies+1, turn.hint
		return
	}
	t.due = false
}

// sentBefore is how many chunks a turn shares with another that its peer has had, as of a system prompt.
func (t *idleTurns) sentBefore(turn idleTurn) (shared int) {
	for _, other := range t.list {
		if !other.due && other.to.Instance == turn.to.Instance {
			differs := func(i int) bool { return other.keys[i] != turn.keys[i] }
			shared = max(shared, sort.Search(min(len(other.keys), len(turn.keys)), differs))
		}
	}
	return shared
}
