package cells

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file decides when the fleet needs a new deal, and who drafts it.
//
//   - Any gateway does at once if there are enough stages for another cell, or if it has no seat itself. While a new
//     fleet's stages are pouring in, it waits for the last of them.
//   - Only the oldest gateway evens the cells out or makes them fewer, once the fleet is still. It remembers best who has
//     left, and so may return.

// SettleTime is how long the directory must be still before a changed fleet is evened out. That waits for at most maxUnsettled.
const SettleTime, maxUnsettled = 5 * time.Second, time.Minute

const (
	// growthPause with no new stage ends any burst of them.
	growthPause = time.Second
	// A small fleet that is whole within atOnce of a gateway's first view is no burst.
	atOnce = 50 * time.Millisecond
)

type dealing struct {
	fleet uint64 // the sum of the members' digests
	// A process last came or went at stirredAt. dealBy is the latest time to even out a fleet that has changed.
	stirredAt, dealBy clock.Time
	// gatheredAt ends the time in which gateways are still coming, which lasts until gatherBy at most.
	gatheredAt, gatherBy clock.Time
	// The members of the first view came at viewedAt. Bursts of later stages last until the other two: see noteStage.
	viewedAt, growsUntil, startsUntil clock.Time
	// firstSeen has the stages of the first view that have had no new process since.
	firstSeen map[*member]struct{}
}

// count adds a member to the fleet, or with -1 takes it away.
func (l *Layout) count(m *member, sign int, now clock.Time) {
	if l.fleet == l.deal.Fleet {
		l.dealBy = now + maxUnsettled
	}
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%q %d %q %q", m.name, m.role, m.host, m.zone)
	l.fleet += uint64(sign) * digest.Sum64()
	l.byRole[m.role] += sign
	l.viewedAt = cmp.Or(l.viewedAt, now)
	l.stirredAt = now
}

// noteStage counts a stage's new process as part of a burst for so long that a burst lasts only while stages come fast
// enough to make the whole fleet, or two cells, within maxUnsettled. So those that trickle in are used at once.
// A burst of restarts ends with the last stage that was known, and needs no pause.
func (l *Layout) noteStage(m *member, now clock.Time) {
	if now <= l.viewedAt || now <= l.viewedAt+atOnce && len(l.members) < l.size.Stages {
		l.firstSeen[m] = struct{}{}
		return
	}
	_, restarts := l.firstSeen[m]
	if delete(l.firstSeen, m); restarts && len(l.firstSeen) == 0 {
		l.startsUntil = l.growsUntil
		return
	}
	extend := func(until clock.Time) clock.Time {
		return min(max(until, now)+maxUnsettled/time.Duration(max(2*l.size.Stages, len(l.members))), now+growthPause)
	}
	if l.startsUntil = extend(l.startsUntil); m.processes == 1 {
		l.growsUntil = extend(l.growsUntil)
	}
}

// Forming reports whether new stages are pouring into a fleet that may be divided, in this gateway's first minute. Any cell
// that it used now would be dealt anew in a moment, and leave it with links and streams all over the fleet.
func (l *Layout) Forming(now clock.Time) bool { return l.inBurst(l.growsUntil, now) }

// Starting is Forming for stages that may also have had their names before, as when the whole fleet restarts.
func (l *Layout) Starting(now clock.Time) bool { return l.inBurst(l.startsUntil, now) }

func (l *Layout) inBurst(until, now clock.Time) bool {
	gateways := l.byRole[gatewayRole]
	mayDivide := gateways >= 2*l.size.Gateways || len(l.members)-gateways >= l.size.Stages
	return mayDivide && now < min(until, l.viewedAt+maxUnsettled)
}

func (l *Layout) noteGateway(now clock.Time) {
	if l.gatheredAt == clock.Never {
		l.gatherBy = now + maxUnsettled
	}
	if l.Gathering(now) {
		l.gatheredAt = min(now+SettleTime, l.gatherBy)
	}
}

// Gathering reports whether gateways have been coming ever since this one started. It then expects more of them, for
// the cells that have none. Otherwise the first three of a cold start would each dial the whole fleet.
func (l *Layout) Gathering(now clock.Time) bool { return now < l.gatheredAt }

// wanted is how many cells the members make, and whether more gateways would make more.
func (l *Layout) wanted(now clock.Time) (count int, limited bool) {
	count, all := math.MaxInt, 0
	for stage := range l.stages {
		count, all = min(count, l.byRole[stage]/l.size.Peers), all+l.byRole[stage]
	}
	count = max(min(count, all/l.size.Stages), 1)
	if l.Gathering(now) && !l.deal.Limited {
		return count, false
	}
	served := max(l.byRole[gatewayRole]/l.size.Gateways, 1)
	return min(count, served), served < count
}

// Outgrown reports whether the fleet has enough for more cells than the deal has.
func (l *Layout) Outgrown(now clock.Time) bool {
	count, _ := l.wanted(now)
	return count > l.Count()
}

// Provisional reports whether cells may soon have more gateways: because those are still coming, or because the
// deal counted on some that have not, and cells will be fewer.
func (l *Layout) Provisional(now clock.Time) bool {
	return l.deal.Fleet == 0 && l.byRole[gatewayRole] < l.Count()*l.size.Gateways || l.Gathering(now)
}

// Seated reports whether the deal has a seat for the process. If not, the next may put it in another cell.
func (p *Process) Seated() bool { return p.member.seated }

// Draft returns the next deal's, if one is due from a gateway, or else nil.
func (l *Layout) Draft(self *Process, now clock.Time) *Draft {
	count, limited := l.wanted(now)
	d := &Draft{next: l.deal, machine: l.size.Machine} // with the seats of those that this gateway has never seen
	d.next.Serial++
	switch {
	case l.Forming(now):
		return nil
	case count > l.Count():
		d.next.Cells, d.next.ID, d.next.Limited, d.next.Fleet = count, 0, limited, 0
	case !self.Seated():
		d.next.Fleet, d.onlyNewcomers = 0, true
	case now < min(l.stirredAt+SettleTime, l.dealBy) || !l.isOldest(self):
		return nil
	case count == 1 && l.isUneven(count, limited):
		return &Draft{next: Deal{Serial: d.next.Serial, Limited: limited}}
	case l.isUneven(count, limited):
		if d.next.Limited, d.next.Fleet, d.next.Seats = limited, l.fleet, nil; count < l.Count() {
			d.next.Cells, d.next.ID = count, 0
		}
	default:
		return nil
	}
	for _, m := range l.members {
		d.members = append(d.members, *m)
	}
	return d
}

// isUneven is false for a small fleet, whatever comes and goes. So that never stores a deal.
func (l *Layout) isUneven(count int, limited bool) bool {
	return count != l.Count() || limited != l.deal.Limited || count > 1 && l.fleet != l.deal.Fleet
}

func (l *Layout) isOldest(self *Process) bool {
	own := self.Record
	for _, c := range l.cells {
		for _, p := range c.gateways {
			// A name that a guest has made up has the number 0.
			if number := p.Record.Epoch.Number; number > 0 && (number < own.Epoch.Number || number == own.Epoch.Number && p.Record.Name < own.Name) {
				return false
			}
		}
	}
	return true
}
