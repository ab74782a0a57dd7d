package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

// runtimeSettings tune the Go runtime for one kind of node. Zero keeps Go's default.
type runtimeSettings struct {
	maxProcs  int
	gcPercent int
}

var (
	// A stage computes on one core, and a spare thread would be woken for every frame. Nearly all
	// its heap is state with no pointers, so collecting often is cheap and keeps memory tight.
	stageRuntime     = runtimeSettings{maxProcs: 1, gcPercent: 25}
	gatewayRuntime   = runtimeSettings{maxProcs: 2}
	directoryRuntime = runtimeSettings{}
	// The load generator's collections would show in the waits that it measures.
	clientRuntime = runtimeSettings{gcPercent: 400}
)

// apply leaves alone what the environment sets.
func (s runtimeSettings) apply() {
	if s.maxProcs > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(s.maxProcs)
	}
	if s.gcPercent > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(s.gcPercent)
	}
}
