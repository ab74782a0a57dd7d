package audit

import (
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// count adds the generation to the report's figures.
func (t *trial) count() {
	r := &t.report
	r.Generations++
	r.Tokens += len(t.tokens)
	switch {
	case t.ended == never:
		r.Unfinished++
	case t.ending == record.Completed:
		r.Completed++
	case t.ending == record.Cancelled || t.ending == record.HandedOff:
		r.Cancelled++
	default:
		r.Failed++
	}
	for _, b := range t.bindings {
		t.countPositions(b)
		if b.current == never || b.lost == never {
			continue
		}
		r.Failovers++
		r.LostPositions += int(b.reach(record.Produced, never))
		if !t.faulted(b.holder, b.lost) {
			r.HealthyFailovers++
		}
	}
}

func (t *trial) countPositions(b *binding) {
	r := &t.report
	rebuilt := &r.OtherRebuiltPositions
	if t.isHeir(b) {
		rebuilt = &r.RebuiltPositions
	}
	for _, e := range b.entries {
		n := int(e.to - e.from)
		switch e.kind {
		case record.Stepped, record.Kept:
			r.Steps += n
		case record.Rebuilt:
			*rebuilt += n
		case record.Copied:
			r.CopiedPositions += n
		case record.Reused:
			r.ReusedPositions += n
		case record.Fenced:
			r.FencedFrames++
		default:
		}
	}
}

// isHeir reports whether a binding took the place of a lost one, or was waiting to.
func (t *trial) isHeir(b *binding) bool {
	if b.current != never {
		return b.before != nil && b.before.lost != never
	}
	for _, old := range t.reigns {
		if old.stage == b.stage && old.lost < min(b.lost, b.dropped) && b.placed < old.replaced() {
			return true
		}
	}
	return false
}

// faulted reports whether an injected fault was on a process at a time, or just before it.
func (t *trial) faulted(p *Process, at clock.Time) bool {
	for i := range t.options.Faults {
		if f := &t.options.Faults[i]; f.start() <= at+t.options.Tolerance && f.end() > at-waitLimit && t.hits(f, p) {
			return true
		}
	}
	return false
}
