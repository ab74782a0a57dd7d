package tuning

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

const mib = 1 << 20

func TestTheDefaultFollowsTheCgroupOrElseTheMachine(t *testing.T) {
	for _, c := range []struct {
		machine, cgroup uint64
		want            int64
	}{
		{machine: 8000 * mib, cgroup: 8000 * mib, want: 1200 * mib},
		{machine: 8000 * mib, cgroup: 500 * mib, want: 300 * mib},
		{machine: 8000 * mib, cgroup: 9000 * mib, want: 1200 * mib},
		{machine: 100 * mib, cgroup: 100 * mib, want: leastShare},
	} {
		if got := defaultShare(c.machine, c.cgroup, 4); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheSoftLimitFollowsStateButStaysAboveTheLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	runtime.GC() // or the live heap is that of an earlier run
	LimitMemory(10 * mib)
	defer LimitMemory(math.MaxInt64 / 2)
	if got := debug.SetMemoryLimit(-1); got != 12*mib+runtimeBytes {
		t.Errorf("the limit is %d", got)
	}
	weights := make([]byte, 100*mib)
	for deadline := time.Now().Add(10 * time.Second); debug.SetMemoryLimit(-1) < 120*mib; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the limit stays below the live heap")
		}
	}
	runtime.KeepAlive(weights)
}
