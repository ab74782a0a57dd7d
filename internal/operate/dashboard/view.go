package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/roster"
)

// view is the dashboard's copy of the directory, which outlasts an outage of the real one.
type view struct {
	mu       sync.Mutex
	listings map[string]*listing // by name
	recalled bool                // the listings are not the watch's
}

type listing struct {
	directory.Entry
	// heard is the revision of that gateway's chronicle up to which this one has its news, and heardOwn its own events.
	heard, heardOwn uint64
	// silentSince is when that gateway was asked, and has not answered since. It is zero while it answers.
	silentSince time.Time
}

func (d *Dashboard) apply(changes []directory.Change) {
	d.view.mu.Lock()
	defer d.view.mu.Unlock()
	if d.view.recalled {
		d.view.listings, d.view.recalled = map[string]*listing{}, false
	}
	now := time.Now()
	inUse := sync.OnceValue(d.config.Gateway.View)
	forgotten := map[string]bool{} // the directory's wipe says nothing of a process
	for _, change := range changes {
		listed := d.view.listings[change.Name]
		if listed != nil && change.Mark != nil {
			listed.Load = change.Mark.Load // the streams that a gateway's death has cut
		}
		isBack := listed != nil && listed.Instance == change.Instance && listed.Epoch.Incarnation != change.Epoch.Incarnation
		forgotten[change.Name] = forgotten[change.Name] || change.Forgotten || isBack && !change.Gone
	}
	var doubtful []chronicle.Tenant
	for _, tenant := range d.chronicle.Apply(changes, now) {
		switch listed := d.view.listings[tenant.Name]; {
		case listed != nil && servesOn(listed.Record, inUse()):
			d.chronicle.Excuse([]string{tenant.Name})
		case forgotten[tenant.Name] && tenant.Role == roster.Stage:
			doubtful = append(doubtful, tenant)
		case listed != nil && tenant.Role == roster.Gateway:
			go d.recordGatewayLoss(tenant, listed.Entry, cmp.Or(listed.silentSince, now))
		default:
			d.recorder.Loss(tenant, 0, now)
		}
	}
	if len(doubtful) > 0 {
		time.AfterFunc(forgottenPatience, func() { d.judgeForgotten(doubtful, d.config.Gateway.Holders()) })
	}
	for _, change := range changes {
		switch listed := d.view.listings[change.Name]; {
		case change.Gone:
			delete(d.view.listings, change.Name)
		case listed != nil && listed.Epoch == change.Epoch:
			listed.Record = change.Record
		default:
			d.view.listings[change.Name] = &listing{Entry: directory.Entry{Record: change.Record}}
		}
	}
}

// forgottenPatience outlasts the time that a gateway takes to notice an idle stage's silence.
const forgottenPatience = 10 * time.Second

// judgeForgotten is for stages that the directory has forgotten. Most are back by now.
func (d *Dashboard) judgeForgotten(stages []chronicle.Tenant, holders []baton.HolderView) {
	d.view.mu.Lock()
	defer d.view.mu.Unlock()
	for _, missing := range d.chronicle.Missing() {
		serves := func(h baton.HolderView) bool {
			return roster.PublicName(h.Name) == missing.Name && (h.State == "serving" || h.State == "slow")
		}
		switch {
		case !slices.Contains(stages, missing):
		case slices.ContainsFunc(holders, serves):
			d.chronicle.Excuse([]string{missing.Name})
		default:
			d.recorder.Loss(missing, 0, time.Now())
		}
	}
}

// servesOn reports whether a process has lost only its name, and has kept its work under another or a new epoch.
func servesOn(former directory.Record, inUse []directory.Record) bool {
	return slices.ContainsFunc(inUse, func(r directory.Record) bool {
		return r.Instance == former.Instance && r.Epoch != former.Epoch && r.Name != roster.Incoming(former.Name)
	})
}

// recordGatewayLoss asks the gateway itself. One that is frozen or cut off has cut no stream yet, and one that serves has lost only its name.
func (d *Dashboard) recordGatewayLoss(tenant chronicle.Tenant, last directory.Entry, at time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
	defer cancel()
	var told news
	switch body, err := node.AskJuror(ctx, d.config.Node.Transport, last.Record, topicNews, noNews); {
	case err == nil && json.Unmarshal(body, &told) == nil && told.Condition.Trouble != chronicle.NoLease:
		d.recorder.Survival(tenant, at)
	case err == nil || ctx.Err() != nil:
		d.recorder.Silence(tenant, last.Load, at)
	default:
		d.recorder.Loss(tenant, last.Load, at)
	}
}

// update changes the listing of a record, unless its name has changed hands.
func (v *view) update(record directory.Record, change func(*listing)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if listed := v.listings[record.Name]; listed != nil && listed.Epoch == record.Epoch {
		change(listed)
	}
}

// recall gives the view what the gateway knows, until the watch has reported. With no directory, that may take hours.
func (v *view) recall(records []directory.Record) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, record := range records {
		v.listings[record.Name] = &listing{Entry: directory.Entry{Record: record}}
	}
	v.recalled = true
}

func (v *view) gatewaysBesides(own string) (others []listing) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, listed := range v.listings {
		if name != own && strings.HasPrefix(name, roster.GatewayPrefix) {
			others = append(others, *listed)
		}
	}
	return others
}
