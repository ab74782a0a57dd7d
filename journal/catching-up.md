# Large state, and conversations between turns

The workloads `agents` and `large-stages` missed most of their goals. A scratch build logged, for each long wait, when the stream's stages were lost, activated, loaded and level again, and how many positions each heir had. That found every cause below, both in real runs and in the simulator.

## What each change gained

These are simulated, in ms, and from one seed unless two are given.

| Cause | Change | Figure | Before | After |
| --- | --- | --- | --: | --: |
| A turn's standbys had its prefix, and drew no request | A turn goes to a copy if its holder takes no work | `agents`, first token p99 after the kill | 2,108 | 246 |
| | | After the drain | 988 | 268 |
| | | After the power loss | 844 | 190 |
| After a loss, an idle turn had one copy left | It is copied again | Positions of 4,000 found after five losses | 0 | Over 3,900 |
| A copy that cost over a quarter of its rebuild was never made, however idle the stage | It is made if it takes under an eighth of the engine's idle time | `large-stages`, worst wait at the kill | 694 | 229 |
| Sending and loading copies took turns, and left prompts no call. Imports also went before a standby's last few positions | Prompts get twice the time of each such job, and short catch-ups pass imports | The same with two stages, first token p99 after the kill | 2,227; 1,068 | 319; 177 |
| A new turn's import went before an heir's | Heirs go first | A failover beside a long import | 644 | 199 |
| A resume with no token yet counted as a prompt, and left a slow holder by a rebuild | It moves with its state | `whole-zone`, worst wait in the silence | 2,030 | 660 |

The pair for `large-stages` ran at `-shrink` 2 and 1. The pair for `whole-zone` also spans changes to failure detection, so a script isolates it: 9,091 positions were rebuilt, against 32.

## Real runs

These ran on one guest with 32 AMD EPYC cores, with that logging built in. Each figure is one run, in ms. The later runs had the first, third and fourth changes above, and [quick exits](quick-exits.md).

| Workload, and seed | Figure | Goal | Before | After |
| --- | --- | --: | --: | --: |
| `agents`, 8102 | First token p99: kill; drain; power loss | 600; 500; 800 | 1,368; 1,286; 166 | 279; 192; 131 |
| | Worst extra wait | 150; 100; 400 | 196; 56; 321 | 171; 45; 214 |
| `large-stages`, 8101 | Worst extra wait: kill; freeze; drain | 150; 300; 100 | 326; 536; 293 | 210; 218; 39 |
| | Refusals; GiB | 0 | 78; 33.4 | 0; 38.5 |
| `zone-loss`, its kill alone, 8104 | Worst extra wait | 300 | 398 | 331 |
| `whole-zone`, 8103 | Worst extra wait: kill; silence | 400; 500 | 530; 894 | 426; 2,865 |

Another early run of `large-stages`, on a disturbed host, gave 1,164, 889 and 78. In the later kills of `large-stages` and `whole-zone`, one process was still seen to exit late. In the 2,865, a gateway took 2.7 s to give up a silent stage.

With all the changes, and other work on failure detection and leases, each workload ran once more. All kept every promise and refused nothing. Misses are in bold.

| Workload, and seed | Goals for the worst extra wait | Measured | First token p99 |
| --- | --- | --- | --- |
| `agents`, 8203 | 150; 100; 400 | 53; 42; 227 | 334; 184; 475 |
| `rolling-losses`, 8204 | 350; 450; 350; 350 | 234; 356; 306; 124 | 419 to 572 |
| `large-stages`, 8201 | 150; 300; 100 | **377**; 263; 44 | 906 to 1,415 |
| `large-stages`, 8202 | | 17; 191; 70 | 264 to 328 |
| `zone-loss`, 8205 | 450; 450; 450; 200; 300 | **469**; 365; 300; 65; **391** | 663 to 1,345 |
| `whole-zone`, 8103 | 400; 500 | **688**; **1,070** | 1,772; 1,087 |

What is left:

- Seed 8201 was the first run on a new guest, and a step took twice the CPU. Its exit was seen late, and its slowest heirs had not loaded their copies. The "before" run of `large-stages` and the run that stalled on its disk were first runs too, so the gain above is overstated, and that stall may have had this cause as well.
- In `zone-loss`, the last stage of a machine was fenced up to 120 ms after the first. After the kill, the takeover then took 175 ms on the busy survivors.
- In `whole-zone`, the slowest streams were resumes that had lost a stage too. They were launched again only after 250 to 300 ms, or 550 ms in the silence. A replay shows why: a search waits two permits for the directory, counted from the stage's loss (`steer/search.go`). Starting that at the first suspicion gained nothing there, and was not kept.

## Copies of idle turns

Gateways already know who has stored a turn, and who is alive. So every 2 s a stage names its long idle turns to one gateway, which answers only for those that have no other keeper. The stage sends those as a drain would, one at a time, once its running streams have their standbys. The receiver announces a turn only if all of it has found room.

Having every gateway tell every stage of each loss was rejected: the loss of a zone would cause millions of messages. A standby that had only part of a turn still counts as its keeper, and the next turn completes it.

## What went wrong

- **Large copies on a disk.** At first, those that did not fit in three quarters of the memory went to the store. In one real run of `large-stages`, with 16 stages on one disk, streams then stalled for 4 s and a drain outlasted the run. The disk is the likely cause, since a run that kept them in memory had no stall. Such a copy loads no sooner than it is rebuilt, so it is now made only where it fits an engine.
- **Seven eighths of the memory for all standbys.** Loaded standbys count against admission, and a test then had a small request refused. Only copies that cannot be stored get that share.
- **Announcing a copied turn by the end of its prompt alone.** The next turn matches the end of the answer first, so it did not find the new copy.

## What it costs

Large state now takes memory and CPU that were idle. It can fill up to seven eighths of a stage, so a sudden burst of requests is refused sooner than it was.
