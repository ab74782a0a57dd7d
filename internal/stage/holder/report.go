package holder

import (
	"time"

	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file tells owners how the holder is. Only an owner whose steps it runs needs heartbeats.

const (
	minReportEvery, usualReportEvery = 10 * time.Millisecond, 60 * time.Millisecond
	// spareReportEvery is for an owner that has only spares here, and idleReportEvery for one that
	// has nothing. The second is sent only if the load has changed.
	spareReportEvery = time.Second
	idleReportEvery  = 2 * time.Second
	// News for every owner, such as that the load has doubled, goes no more often than this. Idle owners'
	// reports are this far apart on average, so that they cost a holder the same in a fleet of any size.
	minToldEvery = 250 * time.Millisecond
	// Reports ahead of their time have a budget: newsBurst, and one more every minToldEvery. There is
	// most news when everything is late, and telling all of it would make everything later.
	newsBurst = 32
)

type reports struct {
	next        clock.Time    // no owner's is due before then
	latestEvery time.Duration // as the latest permit asked
	news        budget.Budget
	idleAreDue  bool // every idle owner will be told of the latest change

	farSources []wire.FarSource // as of reconnectedAt

	toldLive int // the load when every owner was last told of a rise, at toldAt
	toldAt   clock.Time

	toldReserved int64 // as toldLive, for memory

	exposed time.Duration // in the latest report
	loaded  int64         // likewise
	loads   time.Duration // likewise
	extras  wire.Extras   // likewise
	longest int64         // likewise
	sharing wire.Sharing  // likewise
	saved   int64         // see savedBytes
	working int

	weighedAt, summedAt, reconnectedAt clock.Time
}

func newReports() reports {
	return reports{
		next: clock.Never, latestEvery: usualReportEvery, news: budget.New(newsBurst, minToldEvery),
	}
}

func (h *Holder) reportInterval(o *owner) time.Duration {
	switch {
	case o.live > 0:
		return o.reportEvery
	case o.bindings > 0:
		return spareReportEvery
	}
	return max(idleReportEvery, time.Duration(len(h.owners))*minToldEvery)
}

func (h *Holder) reportBy(o *owner, at clock.Time) {
	o.reportAt = min(o.reportAt, at)
	h.reports.next = min(h.reports.next, at)
}

// loadChanged sees to it that every owner hears of a change in the bindings of one.
func (h *Holder) loadChanged(changed *owner, now clock.Time) {
	h.reports.weighedAt = 0
	h.reportBy(changed, max(now, changed.reportedAt+h.reportInterval(changed)))
	// Idle owners hear seldom, and would all send work to a holder that they still took for empty.
	h.reports.toldLive = min(h.reports.toldLive, h.stats.Live)
	if h.stats.Live > 2*h.reports.toldLive && now-h.reports.toldAt > minToldEvery {
		h.reports.toldLive, h.reports.toldAt = h.stats.Live, now
		h.reportToAllSoon(now)
	}
	// They would also count on memory that has gone.
	h.reports.toldReserved = min(h.reports.toldReserved, h.stats.ReservedBytes)
	if h.stats.ReservedBytes > h.reports.toldReserved+h.capacity()/8 {
		h.reports.toldReserved = h.stats.ReservedBytes
		h.reportToAllSoon(now)
	}
	if !h.reports.idleAreDue {
		h.reports.idleAreDue = true
		for _, o := range h.owners {
			h.reportBy(o, max(now, o.reportedAt+h.reportInterval(o)))
		}
	}
}

func (h *Holder) reportToAllSoon(now clock.Time) {
	for _, o := range h.owners {
		h.reportBy(o, now)
	}
}

func (h *Holder) reportToAll(now clock.Time) {
	for _, o := range h.owners {
		h.report(o, now)
	}
}

func (h *Holder) sendDueReports(now clock.Time) {
	// A report that is nearly due goes now, which saves a wake-up.
	early := h.reports.latestEvery / 8
	if now+early < h.reports.next {
		return
	}
	h.reports.next = clock.Never
	for _, o := range h.owners {
		switch regular := o.reportedAt + h.reportInterval(o); {
		case now+early < o.reportAt:
			h.reportBy(o, o.reportAt)
		case o.bindings == 0 && o.link.Stalled(now): // or reports would pile up for a frozen owner
			o.reportAt, h.reports.idleAreDue = clock.Never, false
		case o.live == 0 && !h.links.Leased(now): // the owner could only ask for proof
			o.reportAt = clock.Never
			h.reportBy(o, now+spareReportEvery)
		case now+early < regular && !h.reports.news.Take(now):
			o.reportAt = clock.Never
			h.reportBy(o, regular)
		default:
			h.report(o, now)
		}
	}
}

func (h *Holder) report(o *owner, now clock.Time) {
	r := &h.reports
	fresh := now-r.weighedAt > minReportEvery
	if fresh {
		r.weighedAt = now
	}
	// These go through all bindings. For a holder that is short of CPU, that would be a fifth of all that it gets done.
	if fresh && (!h.cpu.reading().Short() || now-r.summedAt > minToldEvery) {
		r.summedAt, r.loaded, r.loads = now, h.loadedBytes(), h.loadTime()
		r.extras, h.memory.batch.extras, r.longest = h.finalSizes()
		r.sharing, r.saved = h.sharingReport(), h.savedBytes()
		h.memory.batch.unsent = h.unsentBatchBytes()
	}
	report := h.scheduler.Report(fresh, now)
	r.exposed, report.CPUWait, report.Loads = report.Exposed, h.cpu.wait, r.loads
	report.Term, report.Others, report.Cores = o.term, h.stats.Live-o.live, h.config.Cores
	report.Memory, report.Largest, report.Reserved = capacityOf(h.memory.wanted), capacityOf(h.memory.largest), h.stats.ReservedBytes
	report.Diskless, report.Most, report.WarmUpPace = !h.store.Holds(report.Memory), h.memory.most+h.noteCopies()*r.extras.Notes, h.config.WarmUpPace
	report.WarmUpCall, report.Sharing, report.Most = h.config.WarmUpCall, r.sharing, report.Most-r.saved
	report.Held, report.Kept, report.Loaded = h.capacity()-h.free()-h.spare()-h.memory.batch.claimed, h.store.Kept(), r.loaded
	report.Batch.Live, report.Batch.Reserved = h.memory.batch.live, h.memory.batch.reserved
	report.Batch.Extras = h.memory.batch.extras.Weight(h.config.Spec, h.config.Stage)
	report.Read, report.FarSources = h.readPace, r.farSources
	report.Results = h.committedResults() + h.memory.batch.unsent
	report.Unheard, report.Working, report.Draining = h.unheardInstances(), r.working, h.draining
	report.Halting, report.Lapsing = h.halting, h.links.NearlyLapsed(now)
	report.Extras, report.Longest = r.extras.Weight(h.config.Spec, h.config.Stage), r.longest
	report.CPU, report.Owners = h.cpu.reading(), h.workingOwners()
	job := h.longestRunning()
	if job != nil {
		report.Running, report.Expected = max(now-job.startedAt, 0), job.expected
		if job.level >= wire.Apart { // 0 would mean a new engine, for which owners wait longer than a suspect's call should get
			report.Expected = max(report.Expected, 1)
		}
	}
	h.coder.Send(o.link, &report)
	o.reportedAt, o.reportAt = now, clock.Never
	if o.live > 0 {
		o.link.WillSend(now + o.reportEvery)
	}
	if o.bindings > 0 || len(h.bindings) > 0 || report.Results > 0 || h.draining && h.Remnants() > 0 || job != nil || len(h.unheard) > 0 {
		h.reportBy(o, now+h.reportInterval(o))
	} else {
		r.idleAreDue = false
	}
}
