package sim

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has processes serve as guests that no directory knows of.

// recallAfter is as in a real gateway.
const recallAfter = 4 * jury.InviteEvery

func (p *process) hostGuests() {
	w := p.world
	if p.dead {
		return
	}
	w.after(jury.InviteEvery, p.hostGuests)
	if p.paused {
		return
	}
	for _, invitation := range p.court.Invitations(p.owner.Vacancies, p.owner.UrgentVacancies, p.clock()) {
		w.after(w.latency, func() { p.invite(invitation) })
	}
	if p.court.Stranded(p.clock()) {
		p.turn(func(now clock.Time) {
			p.visit(jury.Invitation{Incarnation: p.links.Identity().Epoch.Incarnation, Lease: w.lease}, now)
		})
	}
}

// recall takes the view of the last gateway in the folder.
func (p *process) recall(now clock.Time) {
	var last *process
	for _, old := range p.world.processes {
		if old.dead && old.name == p.name && old.view.seen {
			last = old
		}
	}
	if last == nil || last.folderLost || p.view.seen {
		return
	}
	records := slices.Clone(last.view.saved)
	if records == nil {
		records = last.court.Listed()
	}
	if len(records) > 0 {
		incarnation := records[0].Epoch.Incarnation
		p.owner.SetDeal(last.owner.Dealt(), now)
		p.court.Recall(slices.DeleteFunc(records, func(r directory.Record) bool { return r.Name == p.name }), now)
		p.owner.RecallVacated(last.owner.Vacated())
		p.visit(jury.Invitation{Incarnation: incarnation, Lease: p.world.lease}, now)
	}
}

func (p *process) invite(invitation jury.Invitation) {
	w := p.world
	stage := w.byAddress[invitation.Lost.Address]
	if stage == nil || w.network.cutBetween(p, stage) != nil || w.network.cutBetween(stage, p) != nil {
		return
	}
	stage.turn(func(now clock.Time) {
		if stage.visit(invitation, now) {
			guest := stage.guest.Record
			w.after(w.latency, func() { p.turn(func(now clock.Time) { p.court.Welcome(guest, now) }) })
		}
	})
}

func (p *process) mayStartAnew(now clock.Time) bool {
	if p.owner != nil {
		return p.owner.MayStartAnew(now)
	}
	return p.holder.MayStartAnew(now)
}

// visit reports whether the process is a guest.
func (p *process) visit(invitation jury.Invitation, now clock.Time) bool {
	if p.retired || !p.court.MayVisit(invitation, p.mayStartAnew, now) {
		return !p.retired && p.court.Accepts(invitation, now)
	}
	if p.court.KeepsInstance(now) {
		links := p.links
		p.leftLeases = append(p.leftLeases, p.lease)
		p.giveUp(p.lease, func(lost *lease) {
			if p.world.directory.trade(lost); p.links == links { // a new instance makes its own claim
				p.later(0, func(clock.Time) { p.claim(p.name) })
			}
		})
		p.lease, p.rejoining = nil, true
	} else if p.links.Identity().Name != "" {
		p.startAgain(now)
	}
	as := p.court.Visit(p.name, invitation, now)
	p.guest = &lease{Record: p.description(as.Name), holder: p, tenure: p.court.Guest()}
	p.guest.Epoch, p.guest.Juror = as.Epoch, directory.Juror{}
	p.world.say("%v serves as %s", p, as.Name)
	p.Record(record.Event{Kind: record.Claimed, Until: p.world.now, Name: as.Name, Epoch: as.Epoch, Value: p.guest.Instance})
	p.renewGuest(now)
	if p.owner != nil {
		p.court.Welcome(p.guest.Record, now)
	}
	return true
}

func (p *process) renewGuest(now clock.Time) {
	if wait := p.court.RenewGuest(now); wait > 0 {
		p.setLeaseEnd(p.guest.tenure.Until(), now)
		p.later(wait, p.renewGuest)
	}
}

// withholdsForGood reports whether a stage has a generation's result that can be neither delivered nor computed again.
// It became a guest, and the name that it left then had another holder, or its directory was wiped.
func (p *process) withholdsForGood(generation uint64) bool {
	directory := &p.world.directory
	return !p.dead && slices.ContainsFunc(p.leftLeases, func(left *lease) bool {
		all := directory.granted[left.Name]
		later := all[slices.Index(all, left)+1:]
		return left.Epoch.Incarnation != directory.incarnation || len(later) > 0 && later[0].holder != p
	}) && p.holder.Withholds(generation)
}
