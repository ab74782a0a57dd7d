package pool

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
)

// This file reads a pool from the directory.

// View is what the directory says of one version of a model.
type View struct {
	stages  int
	running []process
	tickets []process // in the order of their claims
	// costs are by stage. A stage that has no process yet has none.
	costs map[int]time.Duration
	loads []float64
}

// process is a stage's record, or a ticket.
type process struct {
	Member
	replica int
	epoch   uint64
	// ticket is the instance of the one that it is or had.
	ticket uint64
	usable bool
}

// Read returns the view of the version that some info is of.
func Read(ctx context.Context, d directory.Directory, version roster.Info) (*View, error) {
	entries, err := d.List(ctx, "")
	if err != nil {
		return nil, err
	}
	var notes map[uint64][]byte
	if store, ok := d.(directory.NoteStore); ok {
		if notes, err = store.Notes(ctx); err != nil {
			return nil, err
		}
	}
	var controls control.Controls
	if store, ok := d.(directory.ControlStore); ok {
		if controls, err = control.Read(ctx, store); err != nil {
			return nil, err
		}
	}
	return viewOf(entries, notes, controls, version), nil
}

func viewOf(entries []directory.Entry, notes map[uint64][]byte, controls control.Controls, version roster.Info) *View {
	v := &View{stages: version.Stages, costs: map[int]time.Duration{}, loads: make([]float64, version.Stages)}
	broken, seen := map[[2]int]uint64{}, map[uint64]bool{} // the first has an epoch for each replica and stage
	for _, entry := range entries {
		info, isTicket := decode(entry.Record)
		inRange := info.Stage < v.stages && (info.Stage >= 0 || isTicket && info.Stage == undecided)
		if info.Model != version.Model || info.Protocol != version.Protocol || !inRange || seen[entry.Instance] {
			continue
		}
		p := process{Member{entry.Name, info.Stage, info.Host, info.Zone, entry.Load}, info.Replica, entry.Epoch.Number, info.Ticket, true}
		p.usable = !info.Draining && !controls.Cordoned(info.Host, info.Zone)
		switch {
		case isTicket:
			v.tickets = append(v.tickets, p)
		case info.Role == roster.Gateway:
			v.hear(info, notes[entry.Instance], broken)
		case entry.Name != roster.Incoming(roster.PublicName(entry.Name)):
			seen[entry.Instance], v.running = true, append(v.running, p)
			if cost, known := v.costs[p.Stage]; !known || info.Cost < cost { // a busy machine can only have added to it
				v.costs[p.Stage] = info.Cost
			}
		}
	}
	for i, p := range v.running {
		v.running[i].usable = p.usable && p.epoch > broken[[2]int{p.replica, p.Stage}]
	}
	slices.SortFunc(v.tickets, func(a, b process) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.ticket, b.ticket)) })
	return v
}

// hear takes a gateway's note.
func (v *View) hear(gateway roster.Info, note []byte, broken map[[2]int]uint64) {
	if needs := roster.NeedsOf(note); len(needs) == v.stages {
		for stage, need := range needs {
			v.loads[stage] += float64(need.Load)
		}
	}
	if opinions := roster.OpinionsOf(gateway, note); opinions != nil {
		for _, opinion := range opinions.Unpack(v.stages) {
			if place := [2]int{opinion.Replica, opinion.Stage}; opinion.State == "broken" {
				broken[place] = max(broken[place], opinion.Epoch)
			}
		}
	}
}

// weights go by the demand once that fills a process, since gateways measure badly before. Until then they go by the warm-ups.
func (v *View) weights() []float64 {
	if slices.Max(v.loads) >= 1 && slices.Min(v.loads) > 0 {
		return v.loads
	}
	if len(v.costs) < v.stages {
		return nil
	}
	weights := make([]float64, v.stages)
	for stage, cost := range v.costs {
		weights[stage] = float64(cost)
	}
	if slices.Min(weights) <= 0 { // some engine has had no warm-up
		return slices.Repeat([]float64{1}, v.stages)
	}
	return weights
}

func (v *View) newPlan() *Plan {
	var all []Member
	for _, p := range slices.Concat(v.running, v.tickets) {
		if p.usable {
			all = append(all, p.Member)
		}
	}
	plan := NewPlan(v.stages, all)
	plan.Weights = v.weights()
	return plan
}

// Spare returns the running process that is cheapest to remove. See [Plan.Spare].
func (v *View) Spare() (Member, bool) {
	plan := v.newPlan()
	for _, p := range v.running {
		if p.usable {
			plan.Add(p.Member)
		}
	}
	return plan.Spare()
}

// choose returns the stage for a ticket, or false if that cannot be told yet. Until the crowd has gathered,
// it gives only a stage that nobody runs.
//
// It decides for the other tickets too, in their order, as they will themselves. So a crowd spreads out as if its
// processes had started one after another, though none waits for another. What later tickets have chosen does not count.
func (v *View) choose(ticket uint64, gathered bool) (stage int, ok bool) {
	own := slices.IndexFunc(v.tickets, func(t process) bool { return t.ticket == ticket })
	if own < 0 {
		return 0, false
	}
	plan, tickets, places := v.newPlan(), slices.Clone(v.tickets), map[uint64]int{}
	for i, t := range tickets {
		places[t.ticket] = i
	}
	for _, p := range v.running {
		if i, listed := places[p.ticket]; listed {
			tickets[i].usable = p.usable
		} else if p.usable {
			plan.Add(p.Member)
		}
	}
	// Missing stages and peers come first for all tickets, or early ones would fill a stage that later ones must join anyway.
	placed := make([]bool, len(tickets))
	for pass, pick := range []func(Member) (int, bool){plan.Missing, plan.Slowest} {
		for i, t := range tickets {
			if placed[i] || !t.usable && i != own {
				continue
			}
			stage, ok := pick(t.Member)
			if i < own && t.Stage != undecided {
				stage, ok = t.Stage, ok || pass > 0
			}
			if ok && i == own {
				return stage, gathered || len(plan.stages[stage].members) == 0
			}
			if t.Stage, placed[i] = stage, ok; ok {
				plan.Add(t.Member)
			}
		}
	}
	return 0, false
}
