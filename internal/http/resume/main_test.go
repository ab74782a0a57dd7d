package resume

import (
	"runtime"
	"testing"
)

// Go 1.26's race detector crashes if two threads fire due timers of one synctest bubble at once, as the
// fake gateways do. One thread avoids that, and the detector needs no second one to find a race.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
