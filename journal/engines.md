# Engines in other processes

## The problem

Real engines are Python or C++, and baton could serve only Go models. Even those lost `up`, `bench`, metrics and the live page, because the program's code was in `package main`.

## One program for any model

`cli.Main` takes a struct of flags with an `Open` method, and the stock program passes its own. The struct is embedded in each command, so help, `BATON_` variables and what `up` passes to its nodes need no second path. The model is opened once, before a command is validated, because a stage's name and number can be checked only against the spec.

## The bridge

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Encoding | A 5-byte header and fixed layouts; JSON for the spec and chats | gRPC would add a dependency to every engine. Shared memory needs more of every language, and helps only large calls |
| Concurrency | One request at a time on one connection | A stage computes on one device, so an engine needs no threads |
| Text of a token | The whole vocabulary, fetched once | A call for each token would put Python in every stream's path |
| A gateway's engine dies | Start it again at the next prompt, and compare its spec | Exiting would cut every stream for a process that keeps nothing |
| `Export` fails | Panic | It has no error to return, and the buffer would become a standby copy |
| Orphans | A shell in the engine's process group reads a pipe from baton, and kills the group when it ends | The socket's end does not stop an engine that is stuck in a call. The parent-death signal is Linux's alone, and misses what a wrapper script starts |

A goroutine always reads the socket. That shows a death between calls, and a call waits in Go's poller, so the stage's one thread is free for heartbeats.

## What a call costs

The goal was under 100 µs. `BenchmarkCall` times a Python 3.12 engine that only copies. These are the medians, in µs, of three runs each, on a 32-core AMD EPYC guest that was busy with other work.

| Steps | Bytes each | Both processes on one core | Free to use 20 cores |
| --: | --: | --: | --: |
| 1 | 64 | 21 to 23 | 52 to 85 |
| 1 | 8,192 | 24 to 30 | 66 to 79 |
| 32 | 64 | 38 to 47 | 76 to 109 |
| 8 | 8,192 | 58 to 76 | 77 to 110 |
| 32 | 8,192 | 369 to 375 | 555 to 603 |

The goal holds for a single step, is marginal for a batch across cores, and is missed at 256 KiB each way. The difference between the columns is probably the time to wake an idle core. The 99th percentile of a single small step was 63 to 66 µs on one core, and 113 to 143 µs across cores.

Three changes were tried on the largest call, with two runs each. None came near the goal, so the simpler code stayed.

| Change | Median, µs |
| --- | --: |
| None | 538 and 636 |
| `sendmsg`, in place of joining the header and the body | 522 and 582 |
| That, and asking for 1 MiB socket buffers | 458 and 471 |
| `sendmsg`, and glibc keeping freed memory | 378 and 387 |

The last suggests that reused buffers in Python would help. But an engine that kept a NumPy view of its input would then be silently wrong.

## Exact and inexact

The NumPy example is exact only because it takes one position at a time. When it multiplies a whole chunk at once, `modeltest` finds other bytes at the first stage. `--inexact` does that, and says so.

Activations are opaque, so `modeltest` cannot give an inexact model a tolerance. It demands that three in four greedy tokens stay the same under each schedule. The share is a guess: the example passes, and a test model that drops its state fails.

## The cost of a call, as shipped

Median round trips to a Python engine that only copies, on a busy AMD EPYC guest, from `go test -run '^$' -bench . ./model/external`.

| Steps | Bytes each | On one core | On separate cores |
| --: | --: | --: | --: |
| 1 | 64 | 22 µs | 56 µs |
| 32 | 64 | 39 µs | 97 µs |
| 8 | 8,192 | 71 µs | 110 µs |
| 32 | 8,192 | 374 µs | 570 µs |
