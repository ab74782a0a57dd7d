package chronicle

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
)

// The directory tells of a loss only when the lease ends, which in an outage is much later, and it
// knows no cause. This file dates and sorts losses by what the gateway saw first.

// ailment is since when, and why, a holder has been of no use. Both are zero while it serves.
type ailment struct {
	term   uint64
	reason string
	since  time.Time
	told   bool // an event has its exit
}

// Watch takes the gateway's present view of the stages.
func (r *Recorder) Watch(holders []baton.HolderView, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, holder := range holders {
		r.listedAt[roster.PublicName(holder.Name)] = at
		switch known, found := r.ailments[holder.Name]; holder.State {
		case "serving", "slow":
			r.ailments[holder.Name] = ailment{term: holder.Epoch}
		case "gone", "unreachable", "broken":
			if found && known.term == holder.Epoch {
				r.ailments[holder.Name] = r.ails(holder, known, at)
			}
		}
	}
	maps.DeleteFunc(r.ailments, func(name string, _ ailment) bool { // a guest's name is never used again
		return name != jury.RealName(name) && !slices.ContainsFunc(holders, func(h baton.HolderView) bool { return h.Name == name })
	})
}

// ails records an exit at once if no lease's end will tell of it soon: a guest's, or any while the directory is away.
func (r *Recorder) ails(holder baton.HolderView, known ailment, at time.Time) ailment {
	if known.since.IsZero() {
		if known.reason, known.since = holder.Reason, at; holder.Reason == exited {
			r.chronicle.noteExit(holder.Name, holder.Epoch, at)
		}
	}
	isGuest := holder.Name != jury.RealName(holder.Name)
	if holder.Reason == exited && !known.told && (isGuest || r.noDirectory) && !r.chronicle.Drained(holder.Name, holder.Epoch) {
		subject := r.chronicle.subject(baton.Placement{Name: holder.Name, Epoch: holder.Epoch})
		subject.Host = cmp.Or(holder.Host, subject.Host)
		r.involve(StageLost, known.reason, subject, known.since).heardAt, known.told = at, true
	}
	return known
}

// Exited reports whether the gateway has seen the holder of a name under an epoch exit, with no drain.
func (r *Recorder) Exited(name string, epoch uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ailments[name].term == epoch && r.ailments[name].reason == exited
}

// SetNoDirectory says whether the gateway is serving without the directory.
func (r *Recorder) SetNoDirectory(none bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noDirectory = none
}

// SetDivided says whether the fleet has several cells. A stage's loss is then left to the gateways of its own.
func (r *Recorder) SetDivided(divided bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.divided = divided
}

// Loss records that a process is lost, as the directory told at a time. streams counts only for a gateway.
func (r *Recorder) Loss(tenant Tenant, streams int, at time.Time) {
	r.lose(tenant, Cost{Cut: streams}, at)
}

// Silence is Loss for a gateway that may only be frozen or cut off.
func (r *Recorder) Silence(tenant Tenant, streams int, at time.Time) {
	r.lose(tenant, Cost{Held: streams}, at)
}

// Survival is for a gateway that has lost its name, and serves on. That is no incident.
func (r *Recorder) Survival(tenant Tenant, at time.Time) { r.chronicle.excuseIfSucceeded(tenant, at) }

func (r *Recorder) lose(tenant Tenant, cost Cost, at time.Time) {
	subject := tenant.Subject
	subject.Term = tenant.Epoch.Number
	r.mu.Lock()
	defer r.mu.Unlock()
	if tenant.Role != roster.Stage {
		event := r.involve(GatewayLost, "", subject, at)
		r.claimResumes(tenant.Series, event, at)
		event.Cost.Cut, event.Cost.Held = event.Cost.Cut+cost.Cut, event.Cost.Held+cost.Held
		r.chronicle.excuseIfSucceeded(tenant, at)
		return
	}
	if r.ailments[tenant.Name].term != subject.Term && r.chronicle.mayHaveBeenFoundDead(tenant, at) { // and it has not served since
		defer r.chronicle.excuseIfSucceeded(tenant, time.Time{})
	}
	if r.divided && at.Sub(r.listedAt[tenant.Name]) > leaseLag {
		r.chronicle.excuseIfSucceeded(tenant, at)
		return
	}
	first := r.ailments[tenant.Name]
	// One that went on renewing its lease long after it stopped answering has had a second failure.
	if first.term != subject.Term || first.since.IsZero() || first.reason != exited && at.Sub(first.since) > leaseLag {
		first = ailment{since: at}
	}
	r.involve(StageLost, first.reason, subject, first.since).heardAt = at
	r.chronicle.excuseIfSucceeded(tenant, first.since)
}

// MemberDown records that a member of the directory did not serve from one time to another.
func (r *Recorder) MemberDown(name, reason string, from, to time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.involve(MemberDown, reason, Subject{Name: name}, from).Ended = to.UnixMilli()
}

// noteExit has an exit saved, in case this gateway does not live to see the lease end.
func (c *Chronicle) noteExit(name string, term uint64, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tenant, found := c.tenants[name]; found && tenant.value.Epoch.Number == term && !tenant.value.departed() {
		tenant.value.ExitedAt = at.UnixMilli()
		c.put(tenant.value)
	}
}

// afterItsGateway completes an excerpt that was last saved at a time. Those that were there then
// have gone since, unless the directory lists them, which Merge checks.
func (e Excerpt) afterItsGateway(savedAt time.Time, drains map[string]directory.Epoch) Excerpt {
	exits := Event{Kind: StageLost, Reason: exited, Began: math.MaxInt64}
	for i, tenant := range e.Tenants {
		if tenant.departed() {
			continue
		}
		tenant.GoneAt, tenant.Excused = savedAt.UnixMilli(), tenant.Excused || drains[tenant.Name] == tenant.Epoch
		e.Tenants[i] = tenant
		if tenant.ExitedAt != 0 && !tenant.Excused {
			tenant.Term = tenant.Epoch.Number
			exits.Subjects = append(exits.Subjects, tenant.Subject)
			exits.Began, exits.Ended = min(exits.Began, tenant.ExitedAt), max(exits.Ended, tenant.ExitedAt)
		}
	}
	if len(exits.Subjects) > 0 {
		e.Events = append(e.Events, exits)
	}
	return e
}
