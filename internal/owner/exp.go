package owner

import (
	"fmt"
	"os"
	"strings"
	"time"

	"fernhollow.example/baton/internal/clock"
)

var bx = os.Getenv("BX")
var xg = strings.Contains(bx, "g")
var xa, xb, xc, xd, xe, xf = strings.Contains(bx, "a"), strings.Contains(bx, "b"), strings.Contains(bx, "c"), strings.Contains(bx, "d"), strings.Contains(bx, "e"), strings.Contains(bx, "f")

func (o *Owner) since(d time.Duration, now clock.Time) bool { return o.lossAt != 0 && now < o.lossAt+d }

func (o *Owner) dump(g *Generation, now clock.Time) {
	first := g.history.Len() == g.prompt
	age, limit := now-g.tokenAt, 1200*time.Millisecond
	if first {
		limit = 2500 * time.Millisecond
	}
	if age < limit || g.dumped == g.history.Len() {
		return
	}
	g.dumped = g.history.Len()
	s := fmt.Sprintf("STUCK %.2f first=%v len=%d cursor=%d", float64(time.Now().UnixMilli())/1e3, first, g.history.Len(), g.in.Cursor)
	for _, sl := range g.slots {
		b := sl.current
		p := b.peer
		s += fmt.Sprintf(" | r%d@%s ph%d %v rb=%v res%d bl%d lag%d live%d", p.Replica, p.Host, b.phase, p.Fitness, b.rebuilt, b.resume, p.Report.Backlog.Milliseconds(), p.Report.Lag.Milliseconds(), p.Live())
		if sl.spare != nil {
			s += fmt.Sprintf(" sp@%s/%d/%v", sl.spare.peer.Host, sl.spare.role, sl.spare.ready)
		}
	}
	fmt.Fprintln(os.Stderr, s)
}

func (o *Owner) shape(now clock.Time) {
	if now-o.shapedAt < time.Second {
		return
	}
	o.shapedAt = now
	links, split := map[[2]*peer]bool{}, 0
	for _, g := range o.generations {
		if g.id == 0 {
			continue
		}
		s := false
		for i := 1; i < len(g.slots); i++ {
			a, b := g.slots[i-1].current.peer, g.slots[i].current.peer
			links[[2]*peer{a, b}], s = true, s || a.Replica != b.Replica
		}
		if s {
			split++
		}
	}
	fmt.Fprintf(os.Stderr, "SHAPE %d %d %d %d %d %d %d %v\n", time.Now().Unix(), len(links), split, o.stats.Handovers, o.stats.Failovers, o.stats.Exposed, o.margin.Milliseconds(), o.since(time.Second, now))
}
