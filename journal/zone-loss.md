# A zone's loss, with the redesigns together

[Witnesses](witnesses.md), the one list of copies, [preemption](preemption.md), [room for a loss](room-for-a-loss.md) and [placing by zone](placing-by-zone-and-speed.md) were each measured alone, mostly in the simulator. This entry times them together (0cd92f3) against the release (4184008).

## Method

`zone-loss` has 72 stages on 18 one-core machines in three zones, and 1,250 streams. The machines are network namespaces on one guest with 32 AMD EPYC cores and 128 GiB. The two versions ran in turn, on seeds 73101, 73102 and 73103, and the referee checked the tokens of one request in ten:

    bin/referee -seed 73101 -check-every 10 bench/workloads/zone-loss.json

## Results

Each cell has the three seeds in order. Times are in ms.

| Worst extra wait | Goal | 4184008 | 0cd92f3 |
| --- | --: | --- | --- |
| Power loss | 450 | 1,130; 1,112; 1,220 | 408; 350; 549 |
| Cut | 450 | 1,224; 371; 385 | 383; 380; 372 |
| Short of CPU | 450 | 1,587; 379; 1,019 | 663; 499; 399 |
| Drain | 200 | 244; 77; 353 | 223; 75; 77 |
| Kill | 300 | 425; 326; 1,967 | 465; 449; 438 |

| First token, p99 | Goal | 4184008 | 0cd92f3 |
| --- | --: | --- | --- |
| Power loss | 2,000 | 7,170; 1,562; 4,029 | 1,845; 1,595; 1,295 |
| Cut | 2,000 | 2,187; 3,370; 3,998 | 876; 955; 850 |
| Short of CPU | 2,000 | 5,753; 5,742; 6,991 | 4,144; 1,897; 2,255 |
| Drain | 2,000 | 9,021; 822; 4,754 | 1,004; 732; 1,108 |
| Kill | 2,000 | 1,586; 925; 2,229 | 986; 1,687; 1,486 |

| The whole run | 4184008 | 0cd92f3 |
| --- | --- | --- |
| First tokens later than promised | 14; 0; 1 | 0; 0; 0 |
| Refused or failed requests | 0; 0; 0 | 0; 0; 0 |
| Extra wait, p50 | 10.0; 7.7; 11.8 | 6.5; 6.8; 6.7 |
| Extra wait, p99 | 68; 49; 86 | 56; 50; 55 |
| First token, p99 | 5,927; 2,817; 4,561 | 1,433; 1,276; 1,059 |
| Steps a second | –; 54,569; – | 54,718; 55,073; 54,807 |
| CPU for a step, µs | –; 182; – | 170; 168; 170 |
| Memory, GiB | –; 28.4; – | 29.1; 29.3; 30.8 |
| Stage machines busy before the first fault | 62%; 41%; 44% | 43%; 39%; 37% |
| Seconds that the guest's cores waited for the host | 31; 3; 390 | 1; 104; 4 |

The referee prints no totals for a run that breaks a promise.

No stream now waited as long as 700 ms, but no seed met every goal. The release's first and third runs had a disturbed host, so its second is the fair one. Against that, a power loss costs about a third, and first tokens come much sooner after a cut or a shortage of CPU. A kill costs about 120 ms more, and its first tokens come later. The worst wait in a shortage of CPU is longer too.

## A kill cost more than silence

A large process is silent until the kernel has freed its memory, so a killed machine's processes are seen to exit one after another. Witnesses are asked about one suspect for each machine. When that one exited, the gateway threw the questions away and asked again about a neighbour.

A neighbour now carries the inquiry on. In the simulator, with all but one process of each machine exiting 100 to 180 ms into the silence, the worst wait over six seeds fell from 334 ms to 275. That is half of the real difference, and the fix has had no timed real run. The rest was not traced.

## A starved zone kept drawing requests

At most a fifth of a stage's holders could be left for being slow, which was three of a starved zone's six. In a replay, 111 of the 299 requests that came during the shortage started in that zone. The limit is now a third. Most of the other holders must still have CPU to spare.

| Simulated | A fifth | A third |
| --- | --- | --- |
| `zone-loss`, one seed: worst extra wait; first token, p99 | 378; 3,201 | 349; 1,304 |
| Three of nine machines, eight seeds: worst first token | 2,145 to 5,316 | 434 to 1,127 |
| The same: worst extra wait | 100 to 200 | 60 to 101 |
| The same: handovers | 91 to 143 | 149 to 201 |

The first row's second figures are from a later commit, with other changes too. When every machine lost half of its CPU, four replays of `machines-gray` at a fifth of its scale gave the same figures under both limits. A zone that holds more than a third is still left only in part. This has had no timed real run.

## The replay's 900 ms came from `-shrink`

Replays had put a power loss, a cut and a kill at 800 to 1,100 ms, which looked like the cost of a takeover on busy survivors. But `-shrink 8` shows policy an eighth of the bytes, and still charges for all of them. Policy then leaves many standbys in the store, because they look cheap to load. At `-shrink 2` it keeps nearly all of them loaded, and the replay comes close to the real runs. Treat other entries' replays of `zone-loss` with that in mind.

| Seed 51: worst extra wait; first token, p99 | `-shrink 8` | `-shrink 2` |
| --- | --- | --- |
| Power loss | 959; 1,744 | 352; 1,169 |
| Cut | 910; 1,665 | Not run |
| Short of CPU | 698; 2,173 | 378; 3,201 |
| Drain | 148; 738 | 65; 657 |
| Kill | 976; 1,290 | 181; 949 |

The power loss and the kill at `-shrink 2` ended 2 s after the fault, so their first tokens cover less. A simulated kill is seen at once, which is why it costs so much less than a real one.

## Drains

`machines-planned` was cut to 36 s, with one machine drained at 24 s and another at 30 s. It ran in the same way, on seeds 73201 to 73203. Commit 0c2bee6 has both fixes above.

| | 4184008 | 0c2bee6 |
| --- | --- | --- |
| Worst extra wait, first drain | 446; 143; 202 | 152; 207; 183 |
| Second drain | 302; 366; 213 | 222; 241; 274 |
| First token, p99, first drain | 692; 457; 453 | 414; 397; 357 |
| Second drain | 695; 513; 385 | 426; 449; 375 |
| Steps a second | 217,132; 261,653; 261,649 | 255,930; 262,736; 261,599 |
| CPU for a step, µs | 62.8; 41.1; 41.5 | 45.9; 42.4; 42.9 |
| Memory, GiB | 15.8; 16.6; 16.3 | 16.2; 16.4; 16.1 |
| Seconds that the guest's cores waited for the host | 21; 0; 0 | 3; 0; 1 |

All six kept every promise and refused nothing, and all missed the goal of 100 ms. The waits cannot be told apart. In the two quiet pairs a step cost 3% more CPU, which was not traced.

## Other workloads

These had no timed real run. One replay of each at `-shrink 2` gave:

| Workload | Fault | Worst extra wait | Goal | First token, p99 |
| --- | --- | --: | --: | --: |
| `whole-zone` | Kill | 294 | 400 | 1,108 |
| | Silence | 392 | 500 | 2,134 |
| `rolling-losses` | Machines 3 s apart | 565 | 450 | 646 |

The six losses of the last row cost 317, 278, 382, 485, 565 and 517 ms, while the survivors went from about 40% to 60% busy. None rebuilt more than 7,300 positions, so missing copies are not the cause. It was not traced further.

An earlier small run of `whole-zone` had a few refusals from a gateway that was starting. Five real pairs with 24 stages and 200 streams on four shared cores had none, in either version. In the first pair, a restarted gateway was ready within 230 ms, and it refuses only after 700. Both versions wait up to 1 s at their start for any listed stage that does not answer, so a gateway that starts before a lost zone's names have expired could refuse.
