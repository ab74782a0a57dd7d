package health

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// unpluggedTime outlasts any stream that gets no token, so that no step is left to run twice.
const unpluggedTime = 30 * time.Second

// seemsUnplugged reports whether the gateway has lately lost the directory, and owes its lease to its own machine.
// If it then hears no other machine, its own network link is a likelier cause than the loss of everything else.
func (d *Detector) seemsUnplugged(now clock.Time) bool {
	if !d.links.DirectoryIsLate(now) || now-d.elsewhere.last > unpluggedTime {
		return false
	}
	beside := 1
	for _, g := range d.gateways {
		if g.host == d.Host {
			beside++
		}
	}
	return 2*beside > len(d.gateways)+1
}
