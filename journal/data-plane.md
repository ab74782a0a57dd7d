# The data plane: one system call each way, and nothing held while idle

## The problem

The same code has two loads. A busy link carries batches of up to 256 KiB, where copies are the cost. A large cluster has 1,000 mostly idle processes with up to 100 connections each, where a lone frame that wakes a process cost 80 to 130 µs in the first experiments, and per-connection buffers and goroutines are the memory.

All figures are from a shared 32-core AMD EPYC guest, over loopback, while other work ran. Ranges cover three runs.

## Sending and receiving

`Send` makes one non-blocking vectored write in the caller's goroutine. A writer goroutine, as in NATS, would add a wake-up to every lone frame, and the layer above already batches. Only what the kernel refuses is queued, for a goroutine that ends when the queue is empty.

`Receive` returns frames in place. A connection takes a buffer from a shared pool when it is readable and gives it back before it waits, so an idle one holds none (under TLS it keeps one). When a read ends inside a frame of 32 KiB or more, the next read stops at the following header, so that little has to be moved.

**Raw system calls.** Go's ordinary calls wake the runtime's monitor thread. One process echoed a 64-byte frame every millisecond, with `GOMAXPROCS=2`:

| | CPU per frame in the echoing process | Round trip |
| --- | --: | --: |
| `syscall.Syscall` | 146 to 171 µs | 190 to 229 µs |
| `syscall.RawSyscall` (chosen on Linux) | 73 to 90 µs | 154 to 196 µs |

**A wrong guess: skipping the read that returns `EAGAIN`.** After a short read the socket looks empty, so the plan was to wait at once. That is unsafe under Go's poller. It is edge-triggered, forgets readiness at the start of each read call, and does not say which event woke it, so a close that came with the last bytes would be missed for good. The extra read costs 0.42 µs, half a percent of a lone frame, and it stays. The conformance kit has a check for the missed close.

## Unix sockets or shared memory

Shared memory saves a copy, but an idle reader must still be woken through the kernel, which is most of a lone frame's cost, and it needs its own framing and crash handling. It was not built. Unix sockets share all the code of TCP.

A socket name derived from the port could be taken first by another process, and would confuse two hosts that use one port. So the listener picks a random name and tells it in the TCP handshake. That costs a second handshake per dial.

A round trip within one process on one core, which is CPU alone (`go test -bench Echo ./transport/internal/socket`):

| Frame | TCP | Unix | TCP with TLS |
| --- | --: | --: | --: |
| 64 B | 16.7 to 16.9 µs | 10.5 to 11.7 µs | 15.9 to 18.5 µs |
| 8 KiB | 18.7 to 20.1 µs | 11.4 to 13.3 µs | 29.9 to 30.4 µs |
| 256 KiB | 112 to 191 µs | 75 to 79 µs | 611 to 649 µs |

CPU per frame in a second process that is woken every millisecond:

| Frame | TCP | Unix |
| --- | --: | --: |
| 64 B | 81 to 97 µs | 78 to 113 µs |
| 8 KiB | 84 to 97 µs | 66 to 91 µs |
| 256 KiB | 173 to 265 µs | 152 to 195 µs |

So Unix sockets save about a third on a busy link, and nothing measurable on a lone small frame, where waking the process dominates. At first they lost at 256 KiB, with 216 to 285 µs against TCP's 133 to 188 µs: their send buffer is a fixed 208 KiB, so every frame went through the queue. They now ask for 4 MiB.

Through a whole cluster, noise hid any difference. The `wide` workload for 10 s with no fault, run alternately on a heavily overloaded machine, cost 53, 77 and 46 µs of CPU per step over TCP, and 120, 45 and 46 µs over Unix sockets.

TCP stays the default, so that one machine behaves as many do.

## Proof of exit

[What counts as evidence](evidence-of-exit.md) has its own page. The side connection is always plain TCP, under TLS and Unix sockets too. A dead process sends no TLS alert, and a Unix socket cannot be reset on purpose, which is how a live listener drops a watcher without seeming to have exited.
