# Calls on endpoints

## The problem

Package `endpoint` gave names and fenced links, but no calls. A service had to dial again by hand when a link ended, and could not tell whether the old holder had run its request. In a trial with 16 callers, one graceful move applied 8 requests twice.

## What was built

Package `endpoint/call` uses only the public API of `endpoint` and `directory`. It adds about 800 lines.

**Whether a retry may run.** The replies that a holder keeps are bounded, so a missing reply does not prove that a call never ran. Three ways to close that gap were worked through on paper:

| Option | Why not, or why |
| --- | --- |
| Keep replies for a time, and have callers give up sooner | A request that is delayed in a link looks younger than it is. It is a guess about time |
| Number the replies, and have a retry say which number its caller had last heard of | An idle caller's number is old, so a graceful move under other callers' load would make its outcome unknown |
| **Record how far each link was read** | A retry lists the links and places where it was sent before. If the record shows that none was read that far, it has not run. If it was read and the reply is gone, or the link is unknown, the outcome is unknown |

The last needs no notion of a crash at all. A holder that was handed no record knows no link, and so answers "unknown".

**Who gets the state.** The first design had the successor ask the holder for its state, and then claim the name. A spare that already waits in `Claim` can win that race, serve from nothing, and later be followed by the successor with a stale state. So the old holder leaves a notice in the directory, and whoever claims the name next reads it.

The first version of that claimed a second endpoint before it released the first. That needs a second port, which fails where the port is fixed. The notice is now a bare record, and the old holder offers its state on the port that it has just freed.

## Figures

One run each, on a shared 32-core host under other load, over loopback TCP.

| | |
| --- | --- |
| One caller, 64 B | 84 µs a call |
| 64 callers, 64 B | 45,000 calls a second |
| 8 callers, 1 MiB | 1.1 GB/s |
| SIGTERM until the spare serves, real processes and etcd | 40 to 78 ms, in five moves |
| SIGKILL, likewise | 1.97 and 2.00 s |

A kill still costs the lease. Pipelines avoid that because their work can go to another name, and a call's cannot.

Three planted faults each failed a test: a ledger that trusts an unknown link, a move that hands over no replies, and a ledger that overstates how far a link was read. The simulator does not run this package.

## The layer

`endpoint` no longer imports the checker, and `link.Protocol` now covers only the link's frames. The pipeline's version is `wire.Protocol`, which nodes compare in the directory. Stages and gateways are built on `endpoint/node` and `endpoint/link`. They do not use `Link` or calls, whose blocking methods would put a goroutine switch on each token's path.

An endpoint's lease has no jury, since jurors are gateways. Its calls pause while the directory is away.
