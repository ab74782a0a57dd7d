# Standbys that keep level with a device

## The problem

After [copies reached the network's rate](copies-at-the-networks-rate.md), a power loss in `large-prompts` still cost up to 1.9 s. A log of each heir showed that the slow streams' standbys lacked thousands of positions.

## What was found

- **The rate fell to its floor on an idle cable.** Round trips included the time for which a process was busy, with its calls or with the copies themselves. One simulated receiver stayed under 17 MB/s for 3 s, where 250 were needed. For an engine that overlaps, only the wait that the kernel confirms counts now. The window still bounds what a busy reader is sent.
- **A standby that lacks one position costs a whole call,** at each stage in turn. Such an engine now copies every token at once, if that takes under an eighth of the time.
- **A log as large as the state doubled the copy.** A log is now left out once it would add over half. The price is that of [large logs](large-logs.md): a stage that is lost with its standby has the earlier ones recompute.

## Each change by itself

These are the worst waits of ten simulated seeds, with calls of at most 2,048 positions, 12 µs for each and no disk.

| | Mean, ms | Worst | Refused |
| --- | --: | --: | --: |
| Before (six seeds) | 1,556 | 2,339 | 47 |
| All three, and streams' copies before prompts' | 746 | 1,234 | 30 |
| That, but a busy reader counts as a queue | 876 | 1,513 | 33 |
| That, but standbys may lag by a piece | 857 | 1,647 | 28 |
| That, but the log is copied | 737 | 1,545 | 47 |
| **All three** | 715 | 904 | 30 |

Putting streams first (28f07a6d) gained nothing, and was taken out. Its first trial gave 316 to 665 ms, which was luck. Leaving the log out saves refusals and memory more than waits.

What is left over 800 ms is mostly not copying. A token's round takes up to 0.5 s beside prompts, the loss wastes the round that is under way, and the verdict takes 0.16 s. The rest are streams whose first token has just gone, ahead of the copy of their last call.

## Real processes

They ran on 32 cores whose memory had been touched, two or three clusters side by side. The kill or the power loss came at 15 or 20 s. The tokens of one request in 1,000 were checked. Only the fake model says that it overlaps so far, so no shipped real engine gains from the first two changes.

| | One thread | Two threads |
| --- | --- | --- |
| `large-prompts`, on two cores for two stages, ms | 508; 634; 738; 743; 749; 905 | 797; 878; 899; 914; 1,192 |
| `real-bytes`, on 16 cores: first token p99, ms | 2,835; 3,038 (on 32) | 1,612; 1,640; 1,854 |
| Its p99 extra wait | 451; 390 | 439 to 455 |
| `large-copy`, s | 2.23; 2.25; 2.25 | 2.16; 2.18; 2.38; 2.43; 2.70 |

So a stage gets a second thread only if there are two cores for each stage of a replica. It cost a tenth more CPU. The memory of `large-prompts` fell from 27 GiB to between 17 and 23.

## What stands in the way

- **`large-copy`** starts after 0.3 s, and then goes at 550 MB/s. The receiver writes each byte into new pages twice, for the store and for the engine, and with one thread that fills its core. With two it uses only 1.2 cores, and is no faster. Imports seemed to wait for the lock behind arriving copies, but imports of 2 MiB, and then of up to 10 ms, changed nothing. That cause is not found.
- **`real-bytes`** misses its goals but the freeze's. The fake model adds about 45 ms to a call of 1,500 positions, so a token that travels with a prompt pays 100 ms at each of four stages, and waits for the call before. Smaller slices would slow first tokens, which miss too. In the last two runs a kill cost 478 and 496 ms, and a move 614 and 790. At 63a2a25f they cost 583 and 755.
- **`real-speed`** gave 454,000 steps a second against 451,000 at 63a2a25f, on a host that withheld CPU, and a kill cost 172 ms against 145. The slowest heirs had their standbys in the store, or had none.
- **A kill in a prompt of 130,000,** with 16 KiB activations, delayed the first token by 1.1 and 1.2 s at the first stage, and by 2.0 and 4.2 s at the last. That was not traced.

## Other shapes

| One run each on a busy host, unless simulated | Result |
| --- | --- |
| 40 KiB activations and 1 KiB of state | A kill, a freeze and a lost replica cost 313 to 331 ms |
| A prompt of a million positions, with a stage and then a replica killed in it | Every token was right, and other streams waited up to 642 ms. The referee called the first token late at 22 s, by an allowance that leaves the calls' cost out |
| Every hop crosses a cable of 50 or 300 Mbit/s, with 16 KiB activations (three simulated seeds each) | No false verdict. A power loss cost 279 to 577 ms. At 50 Mbit/s tokens waited up to 538 ms with no fault |
