package cli

import "fernhollow.example/baton/internal/sys/tuning"

var (
	// One thread reads tokens and one writes them out. More only cost CPU, up to about 150,000 tokens a second.
	// Go's default would let garbage double what the limits on requests allow. It stays for heaps of up to 256 MiB.
	gatewayRuntime = tuning.Settings{Threads: 2, GCPercent: 20, MinGarbage: 256 << 20, MaxPercent: 100}
	// The load generator's collections would show in the waits that it measures.
	clientRuntime = tuning.Settings{GCPercent: 400}
)

// resumeThreads are what a gateway uses for a second after a resume. That is likely the first of a
// lost gateway's streams, whose requests can be read side by side.
const resumeThreads = 8
