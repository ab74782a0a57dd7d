package placement

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file counts the prompts at other holders that a new one would share cores with.

// coreSet names some cores of a machine.
type coreSet struct {
	host  string
	first uint8
	count int
}

func coresOf(h *Holder) coreSet { return coreSet{h.Host, h.Report.CPU.FirstCore, h.Report.Cores} }

// corePool is the holders that run on them.
type corePool struct {
	holders []*Holder
	// usualShare is the mean cpuShare of those that know theirs. With none, it is 1.
	usualShare float64
	measured   int
	claimed    time.Duration // see AdmitsBehind

	// These are as of one of Fleet.decisions. A search asks of every holder, and must not go through the pool for each.
	decision  uint64
	backlogs  []time.Duration // the CPU time of each that has one, in ascending order
	sums      []time.Duration // of the first so many
	measuring []*Holder
}

// weighPool brings those up to date.
func (f *Fleet) weighPool(p *corePool, now clock.Time) {
	if p.decision == f.decisions {
		return
	}
	p.decision, p.backlogs, p.measuring = f.decisions, p.backlogs[:0], p.measuring[:0]
	for _, h := range p.holders {
		switch {
		case Measuring(h):
			p.measuring = append(p.measuring, h)
		case h.Report.Backlog > 0:
			p.backlogs = append(p.backlogs, f.cpuFor(p, h, drained(h, h.Report.Backlog, now), 0))
		}
	}
	slices.Sort(p.backlogs)
	p.sums = append(p.sums[:0], 0)
	for i, backlog := range p.backlogs {
		p.sums = append(p.sums, p.sums[i]+backlog)
	}
}

func (f *Fleet) countPools() {
	f.pools = map[coreSet]*corePool{}
	for _, column := range f.columns {
		for _, h := range column {
			if h.Verdict > health.Suspect || h.Report.Cores == 0 {
				continue
			}
			pool := f.pools[coresOf(h)]
			if pool == nil {
				pool = &corePool{usualShare: 1}
				f.pools[coresOf(h)] = pool
			}
			if pool.holders = append(pool.holders, h); h.Report.Pace > 0 {
				pool.measured++
				pool.usualShare += (pool.cpuShare(h) - pool.usualShare) / float64(pool.measured)
			}
		}
	}
}

// crowdedPool returns a holder's pool, or nil if that has a core for each holder.
func (f *Fleet) crowdedPool(h *Holder) *corePool {
	if pool := f.pools[coresOf(h)]; pool != nil && len(pool.holders) > h.Report.Cores {
		return pool
	}
	return nil
}

// cpuShare is the part of its time in which an engine takes a core.
func (p *corePool) cpuShare(h *Holder) float64 {
	if h.Report.Pace == 0 {
		return p.usualShare
	}
	return float64(h.Report.CPU.EnginePercent) / 100
}

// cpuFor is the CPU time of some work that a holder has reported, and of a prompt with some positions.
func (f *Fleet) cpuFor(p *corePool, h *Holder, work time.Duration, positions int) time.Duration {
	if h.Report.Pace == 0 {
		return times(cmp.Or(RebuildTime(h, positions), f.unmeasuredWait(h, 1, positions)), p.cpuShare(h))
	}
	return times(work+timeFor(h, positions), p.cpuShare(h)*min(float64(h.Report.Bulk)/float64(h.Report.Pace), 1))
}

// waitForCores is how much later a prompt would be done at a holder than if it were alone, if cores were the only limit.
// The kernel shares them equally, so no other holder gets more of them meanwhile than this one needs.
// Where costs are unknown, each generation counts as such a prompt, and the result is a guess.
func (f *Fleet) waitForCores(h *Holder, positions int, now clock.Time) (wait time.Duration, guessed bool) {
	pool := f.crowdedPool(h)
	if pool == nil {
		return 0, false
	}
	own := f.likelyTime(h, positions)
	needed := f.cpuFor(pool, h, drained(h, h.Report.Waits[wire.PromptSize(own)], now), positions)
	total := min(pool.claimed, needed*time.Duration(len(pool.holders)))
	f.weighPool(pool, now)
	shorter, _ := slices.BinarySearch(pool.backlogs, needed)
	total += pool.sums[shorter] + needed*time.Duration(len(pool.backlogs)-shorter)
	for _, other := range pool.measuring {
		total, guessed = total+min(f.cpuFor(pool, other, 0, Live(other)*positions), needed), true
	}
	return total/time.Duration(h.Report.Cores) - cmp.Or(RebuildTime(h, positions), own), guessed
}

// coresAdmit returns the limit that a prompt would pass on a holder's cores, or nil.
func (f *Fleet) coresAdmit(h *Holder, request *Request, positions int, now clock.Time) *limit {
	wait, guessed := f.waitForCores(h, positions, now)
	allowed := max(stretched(wire.MaxWait, request.Leeway)+request.patience(f.likelyTime(h, positions)), request.burstWait(h, positions))
	if excess := wait - allowed; excess > 0 {
		return &limit{cause: "has too many prompts waiting for its machine's cores", lasts: excess, guessed: guessed}
	}
	return nil
}
