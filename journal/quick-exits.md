# Seeing a large process exit at once

## The problem

Linux frees a killed process's memory before it closes its sockets, at about 150 ms a GiB. Four stages of 400 MiB on one core were therefore silent for longer than it takes to give up a frozen machine. In `zone-loss`, gateways fenced a killed zone's stages 219 to 281 ms after a stream's last token, and in `whole-zone` after up to 375 ms.

## The design

The last thread to exit frees the memory, and lets go of its table of files only afterwards. So `quickexit` starts one thread with a table of its own, which has no connection in it, and makes that thread likely to be last. It waits in a `poll` of 8,192 entries, which takes about a millisecond to undo, and it has a long slice and a niceness of 5. The other threads' table then closes while it frees the memory.

Nothing changes in the protocol, and nothing depends on the order. If another thread is last, the exit is seen as late as before.

## Measurements

These are the ms from the signal until the last connection closed, on a busy 32-core guest.

| Processes | The thread | Times |
| --- | --- | --- |
| One of 500 MiB, four cores | None | 53 to 102 |
| | Long slice | Under 4 in 4 of 14 |
| | And a `poll` of 1,000, or of 16,000 | Under 3 in 12, or in all 14 |
| Four of 200 MiB, one core | None | 161 to 242 |
| | Long slice, and a `poll` of 8,192 | 1 to 7, and once in ten 180 |
| | And a niceness of 5 | 1 to 8 |

If the killer runs on the victim's only core, it works about one time in three. Several such threads, or a short slice, did no better.

## Rejected

| Option | Why not |
| --- | --- |
| A second process that shares the memory and outlives the first | The order would be certain. But it needs assembly, and every tool that adds up processes would count the memory twice |
| Huge pages | They [stalled stages](overload.md) on these guests, and depend on the host's settings |
| The idle scheduling class | It worked ten times in ten, but on a busy core the memory would take minutes to come free |
| A connection that only such a thread has | It doubles the connections between gateways and stages, and its end proves no exit |

## Exits that were still seen late

In `large-stages`, a kill costs either about 40 ms or about 200, which is what a freeze costs. In the second case an ordinary thread has been the last. With a busy thread, five idle ones and two such tests on four shared cores, these many of 240 kills took over 10 ms to close:

| The lingering threads | Late |
| --- | --: |
| One | 40 |
| One that was started last | 49 |
| One, with a `poll` of 20,000 | 21 |
| Two, which was kept | 11 |
| Four | 11 |

An earlier count had made two threads look far worse. It compared the close with the time at which the parent saw the exit, and with two threads that often came after a millisecond too.

A kill does not end a wait for the disk, so the store's writer could be last by any margin. It now has a thread of its own, with no connections. No gain from that alone was shown: two of three kills were still seen late, on a disturbed host.

## What that thread cost

A step took more CPU than in 4184008. Profiles of `real-speed` with 16 stages and 500 streams, on three cores of a busy host, put most of the difference in the stages' kernel time. Every write of the store went to its own thread and back. Now only the calls that wait for the disk do: write-back, and freeing space.

| | 4184008 | Every write | Only those calls |
| --- | --: | --: | --: |
| Stages' context switches in 4 s, one run | 17,520 | 44,823 | 20,830 |
| CPU for a step, µs: mean and range of five runs in turn | 30.0 (28.0 to 30.7) | 31.9 (30.7 to 35.3) | 30.7 (29.3 to 32.5) |

What is left is spread thinly, over the gateway's policy, the holder and the runtime. A write to the page cache can still wait for a disk that is far behind, and a kill may then be seen as late as a freeze.
