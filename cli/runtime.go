package cli

import (
	"runtime"

	"fernhollow.example/baton/internal/sys/tuning"
)

var (
	// A quarter of a gateway's work is under its lock, so more than four threads would only wait. Even one core
	// gets two, or parsing a long prompt would delay permits. journal/the-lock.md has the figures.
	// Go's default would let garbage double what the limits on requests allow. It stays for heaps of up to 256 MiB.
	gatewayRuntime = tuning.Settings{Threads: min(max(runtime.GOMAXPROCS(0), 2), 4), GCPercent: 20, MinGarbage: 256 << 20, MaxPercent: 100}
	// The load generator's collections would show in the waits that it measures.
	clientRuntime = tuning.Settings{GCPercent: 400}
)

// resumeThreads are what a gateway uses for a second after a resume. That is likely the first of a
// lost gateway's streams, whose requests can be read side by side.
const resumeThreads = 8
