package process

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/roster"
)

// FirstStray is the number from which a draining process looks for a name to finish its work under.
// A low one may be that of a peer that is only paused, which would then stop, and so both would leave.
const FirstStray = 1_000_000

// A move asks the gateways again after unusableRest, and says why it waits after unusablePatience.
const unusableRest, unusablePatience = 100 * time.Millisecond, 3 * time.Second

// TopicGiveWay tells a move that a later one waits for its turn.
const TopicGiveWay = "give way"

// description is the Meta of a process's record.
type description struct {
	roster.Info
	// Replacement tells an earlier holder that wakes from a pause that an operator has moved its name.
	Replacement bool `json:"replacement,omitempty"`
}

// naming is how a process got its name.
type naming struct {
	nameOf  func(number int) string
	anyFree bool
}

// Claim takes the name with a number, waiting for it, or with AnyFree the first that is free.
// nameOf may change p.info to suit the number.
func (p *Process) Claim(ctx context.Context, number int, nameOf func(number int) string) error {
	p.naming.Store(&naming{nameOf, number == AnyFree})
	if number != AnyFree {
		return p.Node.Claim(ctx, nameOf(number))
	}
	return p.claimAnyFree(ctx, 0, nameOf)
}

// Replace takes a name and its generations from their holder, unless this process could not serve them.
// It leaves the holder alone until usable returns nil. If that lasts, it gives way to a later move, and fails.
func (p *Process) Replace(ctx context.Context, number int, nameOf func(number int) string, usable func(holder directory.Record) error) error {
	p.naming.Store(&naming{nameOf: nameOf})
	name := nameOf(number)
	meta, _ := json.Marshal(description{Info: p.Info, Replacement: true}) // plain fields cannot fail
	p.Node.Describe(meta)
	queued, hasTurn := context.WithCancel(ctx)
	defer hasTurn()
	go p.askForTurn(queued, roster.Incoming(name))
	var stuckAt, warnAt time.Time
	return p.Node.TakeOver(ctx, name, roster.Incoming(name), func(holder directory.Record) error {
		if hasTurn(); stuckAt.IsZero() {
			stuckAt = time.Now().Add(unusablePatience)
			warnAt = stuckAt
		}
		const advice = "start new stages and gateways beside the old ones, and then drain those"
		theirs, _ := roster.Decode(holder)
		switch {
		case p.Draining.Load(): // or both would leave
			return fmt.Errorf("cannot replace %s: this process has been drained", name)
		case theirs.Protocol != p.Info.Protocol:
			return fmt.Errorf("cannot replace %s, which speaks protocol %d and not %d: %s", name, theirs.Protocol, p.Info.Protocol, advice)
		case theirs.Model != p.Info.Model:
			return fmt.Errorf("cannot replace %s, which has other model settings: give the same ones, or %s", name, advice)
		case theirs.Contradicts(p.Info):
			return fmt.Errorf("cannot replace %s, which computes something else from the same input: drain the one that is wrong, or %s", name, settingsAdvice)
		}
		err := usable(holder)
		if err == nil {
			return nil
		}
		if p.turnWanted.Swap(false) && time.Now().After(stuckAt) {
			return fmt.Errorf("cannot replace %s, and gives way to a later move: %w", name, err)
		}
		if time.Now().After(warnAt) {
			warnAt = time.Now().Add(time.Minute)
			p.Config.Logger.Warn("the move waits until this process can be used, and the old one serves meanwhile", "name", name, "cause", err)
		}
		time.Sleep(unusableRest)
		return node.ErrNotYet
	})
}

// askForTurn tells an earlier move that this one waits for the temporary name, until ctx ends.
func (p *Process) askForTurn(ctx context.Context, temporary string) {
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		try, cancel := context.WithTimeout(ctx, unusablePatience)
		if earlier, err := p.Config.Directory.Lookup(try, temporary); err == nil && p.Node.Name() != temporary {
			_, _ = node.Ask(try, p.Config.Transport, earlier, TopicGiveWay, "") // one that stays silent loses its lease
		}
		cancel()
	}
}

// GiveWay answers [TopicGiveWay].
func (p *Process) GiveWay() { p.turnWanted.Store(true) }

// displaced decides what becomes of a process that finds its name taken after its lease has ended,
// as after a pause. Unless an operator moved the name, the process is still wanted: it takes another
// if it may, and can otherwise fail, so that its supervisor starts it again.
func (p *Process) displaced(ctx context.Context, name string) error {
	visits := p.Node.Visits() // so it may have work
	if moved := p.wasMoved(ctx, name); moved && visits {
		p.StartDrain()
		return nil
	} else if moved {
		return node.ErrReplaced
	}
	if naming := p.naming.Load(); p.Draining.Load() {
		return p.claimAnyFree(ctx, FirstStray, naming.nameOf)
	} else if naming.anyFree {
		return p.claimAnyFree(ctx, 0, naming.nameOf)
	}
	if visits {
		return p.Node.Claim(ctx, name)
	}
	if p.Config.FailIfNameTaken {
		return fmt.Errorf("another process took the name %s after this one's lease had ended", name)
	}
	return node.ErrReplaced
}

func (p *Process) wasMoved(ctx context.Context, name string) bool {
	holder, err := p.Config.Directory.Lookup(ctx, name)
	if err != nil {
		return false
	}
	var theirs description
	return json.Unmarshal(holder.Meta, &theirs) == nil && theirs.Replacement
}
