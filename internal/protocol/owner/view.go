package owner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
)

// view is the owner's copy of the directory.
type view struct {
	stages   map[string]*peer // by name; a holder has two while it takes over a name
	gateways []string         // sorted
	listed   []*peer
}

// Apply takes changes from the directory.
func (o *Owner) Apply(changes []directory.Change, now clock.Time) {
	var displaced []*peer
	for _, change := range changes {
		if old := o.view.stages[change.Name]; old != nil {
			old.names--
			displaced = append(displaced, old)
			delete(o.view.stages, change.Name)
		}
		at, found := slices.BinarySearch(o.view.gateways, change.Name)
		if found {
			o.view.gateways = slices.Delete(o.view.gateways, at, at+1)
		}
		info, ok := roster.Decode(change.Record)
		switch {
		case change.Gone || !ok:
		case info.Model != o.fingerprint || info.Protocol != link.Protocol:
			o.config.Logger.Warn("not using a node with other model settings or another protocol version",
				"name", change.Name, "model", info.Model, "want_model", o.fingerprint, "protocol", info.Protocol, "want_protocol", link.Protocol)
		case info.Role == roster.Gateway:
			o.view.gateways = slices.Insert(o.view.gateways, at, change.Name)
		case info.Stage >= 0 && info.Stage < o.config.Spec.Stages:
			o.list(change.Record, info, now)
		}
	}
	for _, p := range displaced {
		if p.names == 0 && o.peers[p.Instance] == p {
			p.gone = true
			o.condemn(p, "its lease ended", now)
		}
	}
	o.arrange()
}

func (o *Owner) list(record directory.Record, info roster.Info, now clock.Time) {
	p := o.peers[record.Instance]
	if p == nil {
		p = &peer{Holder: placement.Holder{Instance: record.Instance, Replica: info.Replica, Stage: info.Stage, Host: info.Host}}
		o.peers[p.Instance], o.view.listed = p, append(o.view.listed, p)
	}
	// A holder with two names goes by the public one, which is the shorter.
	if p.names == 0 || len(record.Name) <= len(p.address.Name) {
		p.address = link.PeerOf(record)
	}
	p.names++
	p.draining = p.draining || info.Draining
	o.view.stages[record.Name] = p
	p.refit(now)
}

// arrange tells the fleet of the holders that have a name.
func (o *Owner) arrange() {
	o.view.listed = slices.DeleteFunc(o.view.listed, func(p *peer) bool {
		if p.names == 0 {
			delete(o.peers, p.Instance)
		}
		return p.names == 0
	})
	holders := make([]*placement.Holder, len(o.view.listed))
	for i, p := range o.view.listed {
		holders[i] = &p.Holder
	}
	rank, _ := slices.BinarySearch(o.view.gateways, o.Name())
	o.fleet.Set(holders, rank, max(len(o.view.gateways), rank+1))
}

// HolderView is the owner's opinion of one stage process.
type HolderView struct {
	Name           string
	Epoch          uint64
	Replica, Stage int
	Host           string
	// State is serving, slow, draining, suspect, unreachable, broken or gone, and Reason says why.
	State, Reason string
	// Live counts the generations of all gateways, if this one has a recent report, and Bound its own.
	Live, Bound int
	// Permit is the present length of the holder's permits, or 0 if there is no link.
	Permit time.Duration
}

// Holders returns a view of each holder, by replica and stage.
func (o *Owner) Holders() []HolderView {
	views := make([]HolderView, 0, len(o.peers))
	for p := range maps.Values(o.peers) {
		view := HolderView{
			Name: p.address.Name, Epoch: p.address.Epoch.Number, Replica: p.Replica, Stage: p.Stage, Host: p.Host,
			State: p.Fitness.String(), Live: p.Live(), Bound: p.Mine,
		}
		if p.link != nil {
			view.Permit = o.permitFor(p)
		}
		views = append(views, view)
	}
	slices.SortFunc(views, func(a, b HolderView) int {
		return cmp.Or(a.Replica-b.Replica, a.Stage-b.Stage, cmp.Compare(a.Name, b.Name))
	})
	return views
}
