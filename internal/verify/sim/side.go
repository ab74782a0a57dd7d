package sim

import (
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
)

// sideCall is a stage's side job, which moves state while the engine is in a call.
type sideCall struct {
	job     *holder.Job
	usage   usage
	working bool
	endsAt  clock.Time
}

// overlapped reports whether both of the process's jobs are in the engine.
func (p *process) overlapped() bool { return p.working && p.side.working }

// requestSide starts the next side job: at once, or on a host after the tasks that are already waiting.
func (p *process) requestSide() {
	if p.side.working = true; p.host == nil {
		p.startSide()
	} else {
		p.main.add(p.startSide)
	}
}

func (p *process) startSide() {
	w, side, now := p.world, &p.side, p.clock()
	var tick bool
	if side.job, tick = p.holder.NextSide(now); tick && p.stopAt == nowhere {
		p.links.Flush(now)
	}
	if side.working = side.job != nil; !side.working {
		return
	}
	// The engine keeps the account of one job, so the main one's is put aside.
	mainJob, mainUsage := p.job, p.engine.job
	p.job = side.job
	p.runInEngine(now)
	w.noteHang(p)
	busy, idle := p.engine.elapsed()
	side.usage, p.job, p.engine.job = p.engine.job, mainJob, mainUsage

	side.endsAt = w.now + busy + idle
	p.charge(busy)
	if !side.usage.hangs {
		w.after(busy+idle, func() { p.turn(p.finishSide) })
	}
}

func (p *process) finishSide(now clock.Time) {
	if p.side.working = false; p.side.usage.exits {
		p.exit()
	} else {
		p.holder.Finish(p.side.job, now)
	}
}
