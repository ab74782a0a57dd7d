package cli

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
)

func TestGarbageDoesNotDoubleALargeGateway(t *testing.T) {
	const variable, live = "TEST_GATEWAY_HEAP", 1 << 30
	if os.Getenv(variable) == "" { // the settings are for a whole process
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"=1", "GOGC=")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	held := make([]byte, live) // never touched, so it takes no memory
	runtime.GC()
	gatewayRuntime.Apply()
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.NextGC > live*4/3 {
		t.Errorf("a heap of %d MiB may grow to %d MiB", live>>20, stats.NextGC>>20)
	}
	runtime.KeepAlive(held)
}
