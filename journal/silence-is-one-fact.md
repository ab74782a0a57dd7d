# A silent machine is one fact

## The problem

At full size, a zone's loss made half of 100,000 streams wait over a second, while the survivors were two fifths idle. They waited for verdicts. A verdict took 0.2 s in a clean test and up to 2.6 s on real machines, because four allowances stretched it on weak evidence.

| Allowance | What earned it | What it gave |
| --- | --- | --- |
| Lost packets | One packet of the machine's, in the last 1.7 s | 1.7 s |
| Crowding | A stage's bulk data was acknowledged 4 ms late, three times | Up to 2.5 s, for 10 s |
| Strain | One lost packet made a machine "strained", and the share was taken among the few that the gateway had just timed | Up to 3 s, and permits of half that |
| A witness's word | It had once reached the suspect, however long ago | 1.7 s |

The history did not say which of these a verdict had waited for, so crowding's part was inferred. Every move off a silent stage now has `silent_ns` and `waited_for`, and the log has both too. `health/waits.go` lists all that a verdict can wait for, in one function.

## What replaced them

- **Loss takes more misses, not more time.** Each silent link to a machine, and each failed dial of a witness, is a separate miss. The gateway knows the machine's loss rate, and wants so many misses that bad luck has a chance of 1 in 100,000: three at 0.1%, nine at 5%. Witnesses make the missing dials side by side. A prototype waived the allowance if three links were silent together. That does nothing for a machine with one stage, which is the usual one for a large model.
- **Strain goes by how late answers were.** A machine is strained if an answer really came late, or if it loses over 2% of its packets. The ceiling is eight times the measured lateness, not 3 s.
- **A machine's own record.** One that has been wholly silent and come back, or whose packets the kernel has seen queue, gets three times that, fading over 5 s. A silent zone gets none.
- **A witness that reached the suspect is asked again,** after one, three and seven permits.

`Report.Crowding` is gone, with the sender's own patience for a full link.

## Two things that were not verdicts

With those changes, every verdict in `lossy-cell` at 0.5% loss came within 220 ms, and the worst stream still waited 0.9 to 1.4 s in three seeds of four.

- **A failover opens hundreds of connections, and TCP repeats a lost first packet after a second.** A dial is now made again after 50 and 150 ms. That is done for the TCP connection alone, which the kernel answers. A second try of the whole handshake would double the work of a peer that is only overloaded.
- **Light loss moved 5,000 stages.** As loss began, the first machine to lose four packets stood out from the others, and was left. Later no machine counted as clean, so one that lost 10% could not be left. Both came from counting single packets. Only loss beyond 2% of a machine's frames counts now.

The two were changed together. Eight seeds then cost 320 to 409 ms. `BenchmarkLossyCell` in the simulator repeats that.

## False verdicts

`BenchmarkFalseVerdicts` counts the times that a healthy stage lost a gateway's work, in ten simulated runs of 30 s on nine machines. Each cell has machines of one stage, and then of eight, where one event counts up to 16 times. "After" includes the floor below, and not the later changes to strain and to [slow machines](slow-heirs.md).

| Trouble | ea9b975e | After |
| --- | --- | --- |
| Pauses of 115 ms | 0; 0 | 0; 0 |
| Pauses of 150 ms | 0; 37 | **158; 495** |
| Pauses of 200 ms | 143; 1,967 | 234; 1,962 |
| One host withholds 25% of its CPU | 5; 53 | 1; 65 |
| One withholds 70% | 1; 0 | 1; **31** |
| A gateway's withholds 70% | 0; 0 | 0; 0 |
| All withhold 25% | 86; 524 | 46; 403 |
| All withhold 70% | 131; 370 | 45; 229 |

Its rows for lost packets were all 0 at ea9b975e, and were not run again. The tests of loss still count none, at up to 25% on one machine.

## Thin links

Crowding did help where a link is really thin. These are false verdicts in 24 simulated minutes.

| What fills the link | ea9b975e | No allowance, and the record of pauses | And the kernel's queueing |
| --- | --: | --: | --: |
| Activations, 2 Mbit/s | 20 | 41 | 18 |
| Copies, 4 Mbit/s | 46 | Not run | 37 |
| Copies, 10 Mbit/s | 3 | Not run | 18 |

The simulator had counted only one direction of a round trip's queueing. With that as it was, the last column was 32, 63 and 32.

**Flights could not bound that queue.** First flights of 12, 16, 24 and 32 KiB gave 47, 31, 44 and 41, which is noise. Not growing a window on a thin link gave 47, and growing it only on a long path 40. One batch of tokens fills such a link for 200 ms, and neither those nor copies go in flights. So copies at 10 Mbit/s are worse than they were, within the known issue `thin-cable-redoes-steps`.

On real sockets the kernel's average round trip includes delayed acknowledgements: a gateway's were 4 ms at the median, and 14 ms for the slowest tenth. So it confirms a queue less strictly than the simulator's does.

## The floor

A verdict came a permit after the suspect's own poll, which followed its own missed heartbeat: 135 to 215 ms after the fault. Cutting the poll to 30 ms would save 90. But the time to a verdict is also the longest pause that costs no work, and a pause of under a permit is promised to cost none. With that poll, a pause of 60 ms just before a heartbeat would.

So the time is still one permit, and starts sooner:

- It counts from when the heartbeat was due, not from the look that sent the poll.
- A machine's second missed heartbeat starts it for all that machine's stages. The first may be one process's own pause.
- Heartbeats come up to six times in a permit, where that takes under a fortieth of a core.

A frozen worker in `make bench-serving` cost 0.29, 0.29 and 0.29 s before, and 0.23, 0.21 and 0.23 after, on four cores of a busy host. The least that keeps the promise is 0.20 s: up to 40 ms since the last token, the permit, and 40 ms to make the token again. To go lower, shorten `--permit`.

The price was that pauses of 130 to 190 ms, which used to be forgiven by luck of timing, cost a machine its work. But a host's pause stops a whole machine, and only that one. So a machine that is silent by itself now gets half a permit more, counted from when any of its stages was last heard. A process whose neighbours are heard, and a silent zone, do not. That costs a lone machine's loss about 30 ms.

| False verdicts, with one stage a machine and with eight | ea9b975e | Quick for all | Now |
| --- | --- | --- | --- |
| Pauses of 150 ms | 0; 37 | 158; 590 | 0; 0 |
| One host withholds 25% of its CPU | 5; 53 | 1; 44 | 0; 35 |

Counting the half permit for each stage by itself left 160 of the 590. With that version, 70% withheld from one host gave 10, and 25% from all 366. A host's first long stop cannot be told from a loss.

## Wrong guesses

- **That only the gateway depends on the rate of heartbeats.** A stage looks for its own pauses every 40 ms, and took two heartbeats for one. At 20 ms, every look was recorded as a pause, which hid its account of a real cut. `baton audit` then found no cause for up to 20 repeated steps in a run. A model tester found it.
- **That strain should be counted against all machines alone.** A gateway that uses six machines of twenty then ignores that all six are late. A sudden lag of 1.2 s everywhere cost work in 4 runs of 24, against 1 before. The share among timed machines counts again, with half the tail: 1 run of 48.
- **That a pause is any silence that ends.** A cut of the gateway then gave every machine a record, and the next freeze cost 1.7 s. A pause counts only while the gateway hears other machines.
- **That pauses could be capped at three permits.** That left 136 false verdicts in ten minutes of copies at 4 Mbit/s, where a cap of 1.7 s left 35.

## Where the goals stand

These are worst extra waits in ms, of commit 4abdaeb6 on 32 cores. The runs on real processes were single, mostly shortened, and had no run of the release beside them. † means that the host withheld a sixth to a third of the CPU.

| Workload | Measured | Goal |
| --- | --- | --- |
| `lossy-cell` in the simulator, 20 seeds, at 0.1% and 0.5% loss | 278 to 398; 283 to 486 | 500 |
| `zone-with-proxies`, the zone | **675; 1,040†; 5,179†** | 600 |
| `zone-loss`†: a power loss; a cut | **1,860; 1,872** | 450 |
| `machines-lost`†: a power loss; a freeze; a cut | **847; 745**; 1,913 | 300; 300; 2,000 |
| `no-directory`: the cut; the return | **271; 140** | 100; 120 |

The run of 5,179 ms (seed 911) refused 190 requests, and may have broken a promise: its verdict was not kept. [Streams before copies](streams-before-copies.md) has the causes, and later figures.
