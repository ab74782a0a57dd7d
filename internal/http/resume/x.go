package resume

import (
	"fmt"
	"os"
	"strings"
	"time"
)

var xs = os.Getenv("X")
var xOff = strings.Contains(xs, "O")
var moveTime, xResume = 100 * time.Millisecond, resumeTime

func init() {
	if strings.Contains(xs, "M") {
		moveTime = 150 * time.Millisecond
	}
	if strings.Contains(xs, "m") {
		moveTime = 50 * time.Millisecond
	}
	if strings.Contains(xs, "R") {
		xResume /= 2
	}
	if strings.Contains(xs, "r") {
		xResume *= 2
	}
}
func xlog(w *watch, g *gateway) {
	if xs == "" {
		return
	}
	var sum, most time.Duration
	n := 0
	for c := range g.connections {
		if c.movable.Load() {
			n++
			sum += c.lateness()
			most = max(most, c.lateness())
		}
	}
	fmt.Fprintf(os.Stderr, "XL %s %s told=%d loss=%.3f lag=%d lags=%d ready=%v quiet=%d n=%d mean=%d most=%d moving=%d asking=%d cut=%d/%d\n", time.Now().UTC().Format("04:05.000"), g.url.Hostname(), g.beat.Lag, g.carrier.loss.share(), g.lag.Milliseconds(), g.betterPeers, g.beat.Ready, g.quiet.Milliseconds(), n, sum.Milliseconds()/int64(max(n, 1)), most.Milliseconds(), g.moving.Load(), g.asking.Load(), g.counts.Lagging, g.counts.Silent)
}
