# One store process for each machine

Copies compete with tokens for a stage's thread, its memory and its cable. In the first design, [each stage paces its own copies](pacing-copies.md). In the second, one process on each machine holds the standbys, at idle priority. The second is commit 2b2e462, and the next commit reverts it.

## What was built

- The first stage of a `--host` starts a store process under `SCHED_IDLE`. It ends after its last stage.
- A source sends a standby's bytes to that process's own TCP socket. It writes them to an arena outside Go's heap and answers with their place, which the source passes to the standby over their link.
- No standby is kept loaded. A failover reads the arena directly, so it never waits for the idle process.
- Moves, and the end of a copy before a handover, still use the link. The first design's windows and rate still pace everything.

Not built: standbys that outlive their stage (the store frees them), turns in the store, receivers that pull from one pool, an arena that is faulted in ahead or counted in `--memory`, a cgroup, a restart of the store, TLS, macOS, the simulator and tests. The workload loses only whole machines and has no conversations, so it could not show the first two.

## Runs

`bin/referee -timeline 1s machines-wire.json`, seed 24, on a 32-core AMD EPYC virtual machine. *Paced* is d30636f. *Store* is 2b2e462 as it was on top of d30636f, before a rebase. *Unloaded* is d30636f with `KeepsLoaded` always false, which is that part of the second design by itself. Each series alternated its two designs. The first checked every token, and the second one request in 30. None was wrong.

Figures are the worst extra wait in ms, except the last two columns. *Outside* is the worst second after the ramp that is in no event's window. It always fell within 10 s of the drain's window, except in paced 1 (at 71 s) and unloaded 2 (at 32 s). *Host wait* is the seconds that the cores waited for their host, token checking included.

| Run | Join | Drain | Kill | Power loss | Pause | Outside | First token p99, ms | Host wait |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Paced 1 | 117 | 236 | 3,816 | 241 | 282 | 954 | 3,541 | 628 |
| Paced 2 | 76 | 227 | 1,255 | 253 | 371 | 535 | 931 | 15 |
| Paced 3 | 61 | 297 | 3,238 | 230 | 242 | 1,300 | 1,212 | 169 |
| Store 1 | 66 | 165 | 3,548 | 283 | 291 | 1,468 | 1,070 | 129 |
| Store 2 | 67 | 160 | 295 | 339 | 237 | 444 | 644 | 9 |
| Store 3 | 55 | 175 | 313 | 230 | 289 | 177 | 714 | 14 |
| **Second series** | | | | | | | | |
| Unloaded 1 | 104 | 3,061 | 777 | 355 | 616 | 1,873 | 2,565 | 4 |
| Unloaded 2 | 304 | 177 | 4,049 | 2,648 | 346 | 2,588 | 1,872 | 2 |
| Unloaded 3 | 473 | 242 | 5,486 | 3,694 | 425 | 3,456 | 2,365 | 4 |
| Store 4 | 69 | 408 | 1,575 | 314 | 507 | 1,237 | 756 | 6 |
| Store 5 | 73 | 442 | 2,324 | 334 | 227 | 1,161 | 758 | 3 |
| Store 6 | 85 | 171 | 767 | 440 | 238 | 1,548 | 832 | 18 |

The referee counts neither the stores' memory nor their CPU. Stages and the other nodes peaked at 33 to 34 GiB when paced, and at 18 and 20 GiB in store runs 3 and 6. After 60 s of the first series, the 22 stores had 14 GiB of arenas and had used 51 to 58 s of CPU. So most of that memory moved.

## What failed

- Store runs 1, 2, 4 and 5 broke a promise: one to three processes outlived the cluster. In every run, no store was left a second or two later.
- All three unloaded runs broke one: a gateway lost the directory, and refused 6, 1 and 3 requests. The third also had waits over 5 s. There every standby goes to the disk that this host's directory uses too, which may be the cause. That was not checked.
- No run of any design met all the goals.

## Why pacing stays

The first series favoured the store, but two of the paced runs had a busy host, and the second series did not repeat the store's short drains and kills. Over six runs, its worst waits overlap the paced design's in every column. Its power loss was worse than every paced run in five of the six. That does not pay for another process, a second path for copies and a broken promise.

It is a tie on the worst wait, and the store has gains worth another look. Its first tokens were faster than every paced run's in five of six runs, and its median kill was 1.2 s against 3.2 s. Keeping standbys unloaded does not explain that by itself. Whether it comes from the idle process, or only from keeping standbys off the disk, was not measured.
