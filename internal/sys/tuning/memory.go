package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// statePercent is how much of the memory that stages have is given to their state. A stage's
// resident size stays under 1.5 times its state, so that leaves a tenth for everything else.
const statePercent = 60

// leastShare keeps a stage useful where thousands share a machine.
const leastShare = 16 << 20

// Memory is the limit of this process's cgroup, or the size of its machine if that is lower.
func Memory() uint64 {
	machine, cgroup := memorySizes()
	return min(machine, cgroup)
}

// SharedMemory returns the memory limit for each of several stages that share [Memory].
func SharedMemory(stages int) int64 { return share(Memory(), stages) }

// DefaultMemory returns the memory limit for a stage that was started by itself. A cgroup with a
// limit, such as a container, is taken to be its own until [ShareCgroup] finds otherwise. A bare
// machine is taken to run one replica.
func DefaultMemory(stagesInReplica int) int64 {
	machine, cgroup := memorySizes()
	return defaultShare(machine, cgroup, stagesInReplica)
}

func defaultShare(machine, cgroup uint64, stagesInReplica int) int64 {
	if cgroup < machine {
		return share(cgroup, 1)
	}
	return share(machine, stagesInReplica)
}

func share(bytes uint64, stages int) int64 {
	return max(int64(bytes)/100*statePercent/int64(max(stages, 1)), leastShare)
}

// memorySizes gives the machine's size for a cgroup that has no limit.
var memorySizes = sync.OnceValues(func() (machine, cgroup uint64) {
	machine, _ = memlimit.FromSystem() // it cannot fail on Linux or macOS
	cgroup, _ = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return machine, cgroup
})

// runtimeBytes is what a process needs besides its heap: stacks and the collector's own tables.
const runtimeBytes = 16 << 20

// softLimit is the process's one soft memory limit.
var softLimit struct {
	mu      sync.Mutex
	state   int64 // the stage's limit, or 0 before LimitMemory
	applied int64
}

// LimitMemory makes the Go runtime keep its size near a stage's limit for state, by collecting and
// returning pages sooner. It may be called again. It does nothing if the environment has GOMEMLIMIT.
func LimitMemory(state int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	softLimit.mu.Lock()
	first := softLimit.state == 0
	softLimit.state = state
	softLimit.mu.Unlock()
	applySoftLimit()
	if first {
		afterEachCollection(applySoftLimit)
	}
}

// changeMemoryLimit is LimitMemory for a process that has called it, and nothing for any other.
func changeMemoryLimit(state int64) {
	softLimit.mu.Lock()
	limited := softLimit.state != 0
	softLimit.mu.Unlock()
	if limited {
		LimitMemory(state)
	}
}

func applySoftLimit() {
	live := liveHeap()
	softLimit.mu.Lock()
	defer softLimit.mu.Unlock()
	limit := softLimitFor(softLimit.state, live)
	if limit != softLimit.applied {
		softLimit.applied = limit
		debug.SetMemoryLimit(limit)
	}
}

// softLimitFor stays above the live heap, which may hold a model's weights too. Under a limit that
// it cannot meet, the runtime would spend half of the CPU on collecting nothing.
func softLimitFor(state, live int64) int64 {
	needed := max(state, live)
	return needed + needed/5 + runtimeBytes
}

func afterEachCollection(do func()) {
	// The object holds a pointer so that it is not batched with others that live on.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		do()
		afterEachCollection(do)
	}, struct{}{})
}
