# What a node's surroundings can do to it

## Logs

**Problem.** State machines log under the node's lock, so a full pipe froze a gateway at its next failover.

Making standard error non-blocking would change it for every process that shares it, and do nothing for a Go user's own logger. So records go through a queue of 4,096, and the rest are dropped and counted. The price is that a crash loses lines still in the queue.

## The audit record

**Problem.** It was written through a shared mapping, so that SIGKILL lost nothing. On a hung disk a page fault blocks the thread, and Go cannot take the processor from a thread in a page fault. That freezes a one-thread stage, whichever goroutine touches the page. This is from reading: the tests use a writer that blocks, not a real disk.

| Option | Verdict |
| --- | --- |
| Prepare the next mapping in the background | A page that was written back faults again |
| A plain queue | SIGKILL loses events whose effects have left, which the checker needs |
| A queue, and a wait of at most 50 ms for its writer before anything is sent | Chosen |

A commit of one event takes 5.5 µs (`go test -bench Record ./internal/verify/audit`, on a busy machine), and only under `--audit`. After one late write the node stops waiting until the disk catches up. At 8 MiB the record ends, since a gap would look like a broken promise.

## The clock

**Problem.** Leases and permits allow 0.4% between clocks, and were timed by `CLOCK_BOOTTIME`, which time daemons slew by 5% or more.

Watching `adjtimex` would only notice a slew after it had begun. `CLOCK_MONOTONIC_RAW` is never slewed, but stops in a suspend. The clock is now the raw one plus `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. That difference is measured again only when the wall clock has jumped, which every suspend causes and which costs no system call to see. Neither a real slew nor a real suspend was tried, since both need the whole machine.

A virtual machine that is paused with its clocks leaves no trace until its wall clock is corrected. Counting that jump as time passed would end permits early at a gateway, so it is only logged.

## A name that was taken during a pause

The process exited 0, as if it had been moved, so systemd left it down. Now a replacement marks its record. A process that wakes to find that mark exits 0. Otherwise it takes another name if any will do. With a fixed name, the commands exit 1. The Go API does so only with `FailIfNameTaken`, because existing programs expect no error from `Wait` there.

## The default memory

A stage cannot know how many others share its machine. One share for each core would starve a lone stage on a large host, and the whole machine would overcommit the usual layout of one replica a machine. So a bare machine is divided by the model's stages, and a cgroup with a limit is taken whole.

Go's soft limit is 1.2 times the larger of `--memory` and the live heap. A fixed one would make a model with large weights collect without end.
