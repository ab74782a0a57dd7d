package audit

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// generation is all that the record says about one generation.
type generation struct {
	id uint64
	// owner is nil if the record lacks the beginning.
	owner          *Process
	prompt, stages int
	brought        int // the history when its stream was accepted
	began, ended   clock.Time
	last           clock.Time
	earlier        uint64 // the generation that it goes on from
	completion     uint64
	requeued       bool
	transcribed    bool // all the tokens that its stream had given
	inexact        bool
	batch          bool
	ending         record.Ending
	endings        int
	leftResults    bool // see [record.Ended]
	// bindings includes the owner, as the reader of the last stage, with number 0.
	bindings []*binding
	// reigns lists the bindings that became current, in order.
	reigns  []*binding
	origins []origin
	tokens  []entry
	// followed is the longest history that its owner learned from a transcript, or 0.
	followed int32
	atRest   bool  // see [record.Ended]
	restedAt int32 // likewise
}

// binding is one binding as its owner and its holder saw it. A time is never if it did not come.
type binding struct {
	stage    int
	number   uint64
	name     string
	epoch    directory.Epoch
	instance uint64
	holder   *Process
	// before and after are its neighbours in time among the stage's current bindings.
	before, after                  *binding
	resume, restores               int // see [Current]
	placed, current, lost, dropped clock.Time
	cause                          record.Cause
	heir                           uint64 // the binding that took it over
	spoiled                        bool   // see [record.Freed]
	told                           int32  // see [record.Told]
	// The owner's moments and the holder's, for what has to come before what.
	wasPlaced, wasCrowned, wasLost moment
	wasBound, hadSteps, wasFreed   moment
	// entries are the holder's events, in its own order.
	entries []entry
	// fruitless is how many of its last steps were in a call that failed, if it went on to deliver the others.
	fruitless int32
}

// origin is the sender of accepted frames: a binding, nil for the owner, and its lease proof.
type origin struct {
	source *binding
	name   string
	epoch  directory.Epoch
}

// entry is an event about positions, kept small because millions are held at once.
type entry struct {
	at       clock.Time
	value    uint64
	from, to int32
	origin   int32
	kind     record.Kind
}

func newGeneration(id uint64) *generation {
	return &generation{id: id, began: never, ended: never}
}

func (g *generation) add(p *Process, e *record.Event) {
	g.last = max(g.last, e.At)
	switch e.Kind {
	case record.Began:
		g.owner, g.began, g.prompt, g.stages = p, e.At, e.Count, int(e.Value)
		g.brought, g.inexact = e.Count-e.Stage, e.Name == record.Inexact
		g.batch = e.Epoch.Number == record.Batch
		g.earlier, g.requeued, g.transcribed, g.completion = e.Source, e.From == 1, e.From == 2, e.Binding
	case record.Emitted:
		g.tokens = append(g.tokens, entry{kind: record.Emitted, at: e.At, value: e.Value, from: int32(e.From), to: int32(e.From + 1)})
	case record.Followed:
		g.followed = max(g.followed, int32(e.Count))
	case record.Ended:
		g.atRest, g.restedAt = e.From == 1, int32(e.Stage)
		g.endings++
		g.ended, g.ending, g.leftResults = min(g.ended, e.At), record.Ending(e.Value), e.Count == 1
	case record.Placed:
		b := g.binding(e.Stage, e.Binding)
		b.placed, b.name, b.epoch, b.instance = min(b.placed, e.At), e.Name, e.Epoch, e.Value
		b.wasPlaced = cmp.Or(b.wasPlaced, p.last)
	case record.Current:
		g.crown(g.binding(e.Stage, e.Binding), e, p.last)
	case record.Lost:
		if b := g.binding(e.Stage, e.Binding); b.lost == never {
			b.lost, b.cause, b.wasLost = e.At, record.Cause(e.Value), p.last
		}
	case record.Told:
		g.binding(e.Stage, e.Binding).told = int32(e.Count)
	case record.Bound:
		b := g.binding(e.Stage, e.Binding)
		b.holder, b.wasBound = p, p.last
	case record.Spoiled:
		g.binding(e.Stage, e.Binding).fruitless = int32(e.Count)
	case record.Dropped:
		b := g.binding(e.Stage, e.Binding)
		b.holder, b.dropped = p, e.At
	case record.Freed:
		b := g.binding(e.Stage, e.Binding)
		b.wasFreed, b.heir, b.spoiled = p.last, e.Source, e.Count == 1
	default:
		g.addEntry(p, e)
	}
}

func (g *generation) addEntry(p *Process, e *record.Event) {
	b := g.binding(e.Stage, e.Binding)
	b.holder, b.wasBound = p, cmp.Or(b.wasBound, p.last) // older records have no Bound
	en := entry{kind: e.Kind, at: e.At, value: e.Value, from: int32(e.From), to: int32(e.From + e.Count)}
	switch e.Kind {
	case record.Stepped, record.Reused:
		b.hadSteps = cmp.Or(b.hadSteps, p.last)
	case record.Accepted, record.Fenced, record.Foreseen:
		en.origin = g.origin(e.Stage-1, e)
	case record.Copied:
		en.origin = g.origin(e.Stage, e)
	default:
	}
	b.entries = append(b.entries, en)
}

func (g *generation) crown(b *binding, e *record.Event, now moment) {
	if b.current != never {
		return
	}
	b.current, b.resume, b.restores, b.wasCrowned = e.At, e.From, e.Count, now
	for _, old := range g.reigns {
		if old.stage == b.stage && old.after == nil {
			old.after, b.before = b, old
		}
	}
	g.reigns = append(g.reigns, b)
}

func (g *generation) binding(stage int, number uint64) *binding {
	for _, b := range g.bindings {
		if b.number == number && b.stage == stage {
			return b
		}
	}
	b := &binding{stage: stage, number: number, placed: never, current: never, lost: never, dropped: never}
	g.bindings = append(g.bindings, b)
	return b
}

func (g *generation) origin(stage int, e *record.Event) int32 {
	o := origin{name: e.Name, epoch: e.Epoch}
	if e.Source != 0 {
		o.source = g.binding(stage, e.Source)
	}
	if i := slices.Index(g.origins, o); i >= 0 {
		return int32(i)
	}
	g.origins = append(g.origins, o)
	return int32(len(g.origins) - 1)
}

// held reports whether a process that is still running has a binding that it has not dropped.
func (g *generation) held() bool {
	for _, b := range g.bindings {
		if !b.isOwner() && b.holder != nil && b.holder.end == never && b.dropped == never {
			return true
		}
	}
	return false
}

func (b *binding) isOwner() bool { return b.number == 0 }

// replaced is when the next binding of the stage became current.
func (b *binding) replaced() clock.Time {
	if b.after == nil {
		return never
	}
	return b.after.current
}

// survives reports whether the binding is a consumer that the generation still rests on at time t:
// the owner, a current binding, or a spare that goes on to become one.
func (b *binding) survives(t clock.Time) bool {
	return b.isOwner() || b.current != never && t < min(b.lost, b.replaced(), b.dropped)
}

// reach is the end of the positions that entries of one kind had covered before time t.
func (b *binding) reach(kind record.Kind, t clock.Time) int32 {
	var to int32
	for i := range b.entries {
		if e := &b.entries[i]; e.kind == kind && e.at < t {
			to = max(to, e.to)
		}
	}
	return to
}
