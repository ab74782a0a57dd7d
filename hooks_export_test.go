package baton

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// Pause stops a gateway for a time, as SIGSTOP would.
func Pause(g *Gateway, d time.Duration) { g.process.node.Inspect(func(clock.Time) { time.Sleep(d) }) }
