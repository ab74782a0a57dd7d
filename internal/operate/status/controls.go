package status

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
)

// Obey adds the operators' controls, and marks the processes that they cordon.
func (r *Report) Obey(controls control.Controls) {
	r.Controls = control.Controls{Serial: controls.Serial, Cordons: controls.Cordons, Shares: controls.Shares}
	for i, p := range r.Gateways { // a cordoned one tells the others that it is draining
		if controls.Cordoned(p.Host, p.Zone) && p.State == Draining {
			r.Gateways[i].State = Cordoned
		}
	}
	for i, p := range r.Endpoints {
		if controls.Cordoned(p.Host, p.Zone) && p.serves() {
			r.Endpoints[i].State = Cordoned
		}
	}
}

// WithoutPeers leaves out some processes, unless they are at a place. The directory lists a dead one for a whole lease.
func (r Report) WithoutPeers(peers []directory.Record, place control.Place) Report {
	isOut := func(p Process) bool {
		return !place.Has(p.Host, p.Zone) &&
			slices.ContainsFunc(peers, func(peer directory.Record) bool { return peer.Address == p.Address && peer.Epoch.Number == p.Epoch })
	}
	r.Gateways, r.Endpoints = slices.DeleteFunc(slices.Clone(r.Gateways), isOut), slices.DeleteFunc(slices.Clone(r.Endpoints), isOut)
	return r
}

// WithAbsent counts some processes as serving, if they are out only since they are silent or unlisted. One may just be paused.
func (r Report) WithAbsent(absent []directory.Record) Report {
	r.Gateways, r.Endpoints = slices.Clone(r.Gateways), slices.Clone(r.Endpoints)
	for _, record := range absent {
		info, _ := roster.Decode(record)
		rows := &r.Endpoints
		if info.Role == roster.Gateway {
			rows = &r.Gateways
		}
		*rows = slices.DeleteFunc(*rows, func(p Process) bool {
			return p.Address == record.Address && (p.State == Lapsed || p.State == Unreachable)
		})
		leaves := info.Draining && !r.Controls.Cordoned(info.Host, info.Zone)
		if !leaves && !slices.ContainsFunc(*rows, func(p Process) bool { return p.Address == record.Address }) {
			*rows = append(*rows, Process{
				State: Serving, Host: info.Host, Zone: info.Zone, Address: record.Address, Stage: info.Stage, Model: info.Model, ModelName: info.ModelName,
			})
		}
	}
	return r
}

// LastAt returns what would have no serving process left if a place were added to some cordons.
func (r Report) LastAt(place control.Place, controls control.Controls) (jobs []string) {
	for role, rows := range map[string][]Process{"gateway": r.Gateways, "stage": r.Endpoints} {
		here, elsewhere := map[string]bool{}, map[string]bool{}
		for _, p := range rows {
			job := fmt.Sprintf("gateway of %s (version %s)", p.ModelName, p.Model)
			if role == "stage" {
				job = fmt.Sprintf("replica of stage %d of %s (version %s)", p.Stage, p.ModelName, p.Model)
			}
			switch {
			case !p.serves() || controls.Cordoned(p.Host, p.Zone):
			case place.Has(p.Host, p.Zone):
				here[job] = true
			default:
				elsewhere[job] = true
			}
		}
		for job := range here {
			if !elsewhere[job] {
				jobs = append(jobs, job)
			}
		}
	}
	slices.Sort(jobs)
	return jobs
}

// OnlyAt is LastAt for ending a place's processes, which count though they be cordoned: lifting that would bring them back.
func (r Report) OnlyAt(place control.Place) []string {
	r.Gateways, r.Endpoints = slices.Clone(r.Gateways), slices.Clone(r.Endpoints)
	for _, rows := range [][]Process{r.Gateways, r.Endpoints} {
		for i, p := range rows {
			if p.State == Cordoned && place.Has(p.Host, p.Zone) {
				rows[i].State = Serving
			}
		}
	}
	return r.LastAt(place, control.Controls{})
}

// At returns the gateways and stages at a place.
func (r Report) At(place control.Place) []Process {
	return slices.DeleteFunc(r.Nodes(), func(p Process) bool { return !place.Has(p.Host, p.Zone) })
}

// Nodes returns the gateways and the stages.
func (r Report) Nodes() []Process { return slices.Concat(r.Gateways, r.Endpoints) }
