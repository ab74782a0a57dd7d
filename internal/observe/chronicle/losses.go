package chronicle

import (
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/protocol/roster"
)

// The directory tells of a loss only when the lease ends, which in an outage is much later, and it
// knows no cause. This file dates and sorts losses by what the gateway saw first.

// ailment is since when, and why, a holder has been of no use. Both are zero while it serves.
type ailment struct {
	term   uint64
	reason string
	since  time.Time
}

// Watch takes the gateway's present view of the stages.
func (r *Recorder) Watch(holders []baton.HolderView, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ailments == nil {
		r.ailments = map[string]ailment{}
	}
	for _, holder := range holders {
		name := roster.PublicName(holder.Name)
		switch known, found := r.ailments[name]; holder.State {
		case "serving", "slow":
			r.ailments[name] = ailment{term: holder.Epoch}
		case "gone", "unreachable", "broken":
			if found && known.term == holder.Epoch && known.since.IsZero() {
				r.ailments[name] = ailment{holder.Epoch, holder.Reason, at}
			}
		}
	}
}

// Loss records that a process is lost, as the directory told at a time. streams counts only for a gateway.
func (r *Recorder) Loss(tenant Tenant, streams int, at time.Time) {
	r.lose(tenant, Cost{Cut: streams}, at)
}

// Silence is Loss for a gateway that may only be frozen or cut off.
func (r *Recorder) Silence(tenant Tenant, streams int, at time.Time) {
	r.lose(tenant, Cost{Held: streams}, at)
}

func (r *Recorder) lose(tenant Tenant, cost Cost, at time.Time) {
	subject := tenant.Subject
	subject.Term = tenant.Epoch.Number
	r.mu.Lock()
	defer r.mu.Unlock()
	if tenant.Role != roster.Stage {
		event := r.involve(GatewayLost, "", subject, at)
		event.Cost.Cut, event.Cost.Held = event.Cost.Cut+cost.Cut, event.Cost.Held+cost.Held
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
