package health

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds a zone that has fallen silent: two of its machines are late, and none has been heard since. Or all
// are late, since a zone's machines may lose power a second apart.
//
// Load and pauses hit machines one by one, so they excuse nothing there. And the zone's gateways are likely gone too.
// Their streams are about to resume here, and would each wait for a verdict on holders that this gateway has never used.
// So all of the zone's holders are judged at once.

// silentMachines is how many late ones make a zone silent.
const silentMachines = 2

// zone is the machines that name one.
type zone struct {
	machines []*domain
	silent   bool
}

// groupZones is called when the holders change.
func (d *Detector) groupZones() {
	d.zones = nil
	byName := map[string]*zone{}
	for _, m := range d.domains {
		before, name := m.zone, m.holders[0].Zone
		if m.zone = nil; name == "" {
			continue
		}
		if byName[name] == nil {
			byName[name] = &zone{silent: before != nil && before.silent}
			d.zones = append(d.zones, byName[name])
		}
		m.zone = byName[name]
		m.zone.machines = append(m.zone.machines, m)
	}
}

func (d *Detector) judgeZones(now clock.Time) {
	for _, z := range d.zones {
		late, was := z.lateMachines(), z.silent
		z.silent = late >= silentMachines || len(z.machines) >= silentMachines && !slices.ContainsFunc(z.machines, (*domain).mayAnswer)
		if d.watched > 0 && len(z.machines) >= silentMachines && d.links.Leased(now) {
			d.watchZone(z, now)
		}
		for _, m := range z.machines {
			switch {
			case z.silent && !was:
				d.questionNeighbours(m.holders[0], now)
				for _, h := range m.holders { // all at once, since a resume waits for the last
					h.Poll = h.Poll || h.wanted && h.inUse()
				}
			case late == 1 && m.lastHeard != nil && !slices.ContainsFunc(m.holders, (*Holder).owesNews):
				d.pollBystanders(now, m.lastHeard) // or nothing would show whether it is lost too
			}
		}
	}
}

// watchZone polls a zone in which the gateway runs little or nothing, so that two of its machines always owe news.
// Otherwise its loss would go unnoticed until the resumes came, and those would be bound to its holders.
func (d *Detector) watchZone(z *zone, now clock.Time) {
	lacking := silentMachines
	for _, m := range z.machines {
		if slices.ContainsFunc(m.holders, (*Holder).isWatched) {
			lacking--
		}
	}
	for _, m := range z.machines {
		h := m.lastHeard
		if lacking <= 0 || h == nil || h.Delisted || h.Foreign || !h.inUse() || slices.ContainsFunc(m.holders, (*Holder).isWatched) {
			continue
		}
		if lacking--; now-h.HeardAt >= d.Permit(h)/4 {
			h.Poll = true
		}
	}
}

func (h *Holder) isWatched() bool { return h.inUse() && h.owesNews() }

func (h *Holder) owesNews() bool { return h.Link.Running() > 0 || h.Link.Awaited() }

// lateMachines counts those that have become late since any of the zone's was last heard.
func (z *zone) lateMachines() (late int) {
	var heardAt clock.Time
	for _, m := range z.machines {
		heardAt = max(heardAt, m.heardAt)
	}
	for _, m := range z.machines {
		if slices.ContainsFunc(m.holders, func(h *Holder) bool { return h.suspect && h.suspectedAt > heardAt }) {
			late++
		}
	}
	return late
}

// mayAnswer reports whether a machine has answered before, and has not been late since.
func (m *domain) mayAnswer() bool {
	return m.lastHeard != nil && !slices.ContainsFunc(m.holders, func(h *Holder) bool { return h.suspect && h.suspectedAt > m.heardAt })
}

// InSilentZone reports whether the holder's whole zone seems lost.
func (h *Holder) InSilentZone() bool { return h.domain.zone != nil && h.domain.zone.silent }
