package health

import (
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
)

// With a long lease, nothing else would end the wait.
func TestLossOfAllOtherMachinesPassesForAnOutageOnlyOnce(t *testing.T) {
	const start = time.Hour
	d, holders := newFleet()
	d.links, d.Host = new(link.Table), holders[0].Host
	d.troubleMachines(machineCount)
	d.probes.sentAt, holders[0].domain.heardAt = start, start+time.Millisecond
	for _, m := range d.domains {
		m.asked = true
	}
	lost := holders[perMachine]
	lost.Link, lost.suspect, lost.unanswered = silentLink{since: start}, true, d.config.Permit
	now := start + d.config.Permit
	for !d.timedOut(lost, now) && now < start+time.Minute {
		now += 10 * time.Millisecond
	}
	if want := d.config.Permit + maxTimeout; now-start != want {
		t.Errorf("it lost its work after %v, want %v", now-start, want)
	}
}
