package node

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// This file moves a name to this node, and drains the one process that served for it.

// topicGuest has a guestNotice as its argument, in JSON.
const topicGuest = "guest"

// ErrNotYet is how an approval has [Node.TakeOver] wait, and ask again.
var ErrNotYet = errors.New("the holder is still needed")

// move is one call of TakeOver.
type move struct {
	name    string
	approve func(holder directory.Record) error

	mu      sync.Mutex
	drained uint64     // the instance that has last agreed to drain, or 0
	endedAt clock.Time // Never until then
}

// guestNotice tells a name's holder who has been serving for it, and for how long.
type guestNotice struct {
	Guest directory.Record
	For   time.Duration
}

// TakeOver serves under a temporary name, asks the holder of a name to drain, and then claims it.
// A holder that does not answer loses the name when its lease ends. If approve returns an error
// for a holder, or the holder's transport has other settings, TakeOver leaves it alone and fails.
// If it has drained nobody, approve may later get a guest that was serving for the name.
func (n *Node) TakeOver(ctx context.Context, name, temporary string, approve func(holder directory.Record) error) error {
	if err := n.Claim(ctx, temporary); err != nil {
		return err
	}
	m := &move{name: name, approve: approve, endedAt: clock.Never}
	n.move.Store(m)
	defer m.end()
	return n.claimWhenFree(ctx, name, func() error {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		m.mu.Lock()
		defer m.mu.Unlock()
		holder, err := n.holderOrGuest(ctx, name)
		// The holder is this node if a try of a refused claim got through late. That lease runs out.
		if err != nil || holder.Instance == m.drained || holder.Instance == n.instance() {
			return nil
		}
		return n.relieve(ctx, m, holder)
	})
}

func (m *move) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.endedAt = clock.Now()
}

// relieve tries once to drain a holder, and returns an error only if another try is of no use. It needs the move's lock.
func (n *Node) relieve(ctx context.Context, m *move, holder directory.Record) error {
	if err := m.approve(holder); errors.Is(err, ErrNotYet) {
		return nil
	} else if err != nil {
		return err
	}
	_, err := Ask(ctx, n.config.Transport, holder, TopicDrain, "")
	if _, mismatch := errors.AsType[transport.MismatchError](err); mismatch {
		return err
	}
	if err == nil {
		m.drained = holder.Instance
	}
	return nil
}

// takeGuestNotice drains a guest that the node's move has missed. ErrNotYet has the guest repeat it.
func (n *Node) takeGuestNotice(argument string) error {
	var notice guestNotice
	m := n.move.Load()
	if err := json.Unmarshal([]byte(argument), &notice); err != nil || m == nil {
		return err
	}
	guestSince := clock.Now() - notice.For
	if !m.mu.TryLock() { // an approval may outlast the guest's patience
		return ErrNotYet
	}
	defer m.mu.Unlock()
	if m.drained != 0 || jury.RealName(notice.Guest.Name) != m.name || guestSince > m.endedAt {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, askTimeout)
	defer cancel()
	if err := n.relieve(ctx, m, notice.Guest); err != nil {
		n.config.Logger.Warn("the process that this one was to replace goes on as a guest", "guest", notice.Guest.Name, "error", err)
		return err
	}
	if m.drained == 0 {
		return ErrNotYet
	}
	return nil
}

// tellHolder has a guest make itself known to each process that it finds under its name.
// That may have come to replace it, and have found the name free.
func (n *Node) tellHolder(ctx context.Context, name string) {
	var notice guestNotice
	n.Inspect(func(now clock.Time) {
		if notice = (guestNotice{n.guest, now - n.guestSince}); n.lease != nil {
			notice.Guest = n.lease.Record()
		}
	})
	if !isGuestName(n.Name()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	holder, err := n.config.Directory.Lookup(ctx, name)
	if err != nil || holder.Instance == n.toldHolder.Load() {
		return
	}
	argument, _ := json.Marshal(notice) // plain fields cannot fail
	_, err = Ask(ctx, n.config.Transport, holder, topicGuest, string(argument))
	if refusal, refused := errors.AsType[RefusalError](err); err == nil || refused && refusal.Error() != ErrNotYet.Error() {
		n.toldHolder.Store(holder.Instance)
	}
}
