# A kill in a long prompt

## The problem

A kill in a prompt of 130,000 tokens delayed its first token by 1.1 to 4.2 s, where the goal is 1.1. The prompt has 16 KiB activations and 8 KiB of state, on two stages with calls of 100 ms. A log of every call showed three causes.

| Cause | The rule that was missing |
| --- | --- |
| The heir stood still for 0.5 s or more, and then crept, since a prompt may not be over a second ahead of its standby. Its new standby had nothing yet | A new standby is excused what it began without. The prompt goes on while the copy is twice as fast, so a second loss never costs more than it would have at the heir's start |
| A stage that had never run made calls of 1, 8, 64 and 471 positions. The first message on a new link is small, and a call for it taught the stage that positions are dear | The warm-up's times are the cost model's first two points. A first call then waits for its inputs, as later ones do |
| After a loss, each call of the prompt is announced and has the engine alone, since the prompt may be what ends engines. The side job got a turn only by winning a race. In the simulator it never did, so **the rest of the prompt had no copy** | Between such calls, transfers take turns as with any engine. What the heir has imported may be exported beside its own calls: it has been exported before, and a crash would blame nobody else |

The third was a fault of protection and not only of speed. It was found because a test of the first passed with and without its change.

## Each change by itself

Simulated: a prompt of 10 s on one stage, killed half way. Exports take 137 µs a position, so those of the second half cost 0.7 s if they take turns.

| | The first token is later by, s | Most positions with no copy |
| --- | --: | --: |
| Before | 0.56 | 10,078, which is all |
| **All** | 1.40 | 4,888 |
| No exports beside the calls | 2.70 | 5,200 |
| No excuse for a new standby | 1.85 | 4,888 |
| No turns between the calls | 1.69 | 5,200 |

A cold pipeline of four stages takes 8,192 positions in 1.13 s with the warm-up's costs, and took 1.40 s. A perfect one needs 0.84.

## Real processes

Three clusters ran side by side: one with no fault, and one for a kill at each stage. Cables have 10 Gbit/s and 0.5 ms of delay each way.

| The first token is later by, s | First stage | Last stage |
| --- | --- | --- |
| Before, on a busy host | 1.2 | 1.3 |
| With the turns and no exports beside the calls, on a busy host | 0.1 | 1.8 |
| All, on a busy host | 0.4; 0.0 | **1.3**; 0.4 |
| All, on 32 quiet cores, two new seeds | 0.56; 0.57 | 0.76; 0.27 |

On a busy host the run with no fault varies by a second, so only the last row tells much. The first stage's lead needed no bound: its heir computes again only what the next stage has read.

**The cost.** No memory beyond what copies could borrow before. An heir's later positions are exported between its calls, which took 1 to 6 ms for each call, and up to 58 ms while the buffer's pages were new. If an export of imported positions does crash the engine, the step beside it is blamed first, and the truth costs one more process.

## Exports beside an heir's calls were taken out

The guess that such a crash "would blame nobody else" was wrong. A model tester simulated an export that begins to crash only after a failover. The crash was booked against every request in the call, and the limit on failed transfers missed it.

| 48 runs | With those exports (631ab8b4) | Without |
| --- | --: | --: |
| An innocent request failed | 7 | 0 |

Innocent requests come before speed, so they are gone, and the rows "no exports beside the calls" above describe today's code. The scripted kill now costs 2.3 s. Its old limit of 1.7 s stays as an expected failure. To win that back, an owner has to be told of the export as it is of the call.

## `deep-prefill` was no regression

Its prompt had taken 23 s, where 10 were expected. On 32 quiet cores whose memory had been touched, 100,000 positions went through eight stages in 12.3 s, and in 12.7 s with no standbys. ea9b975e took 16.1 s, with four times the memory so that it would accept the prompt.

A full call takes 189 ms and not 150, since the fake model hashes 17 KiB for each position. So a perfect pipeline needs 10.6 s. Gathering a call's inputs and storing its outputs add 10 ms to each call, and the first calls are small. On a busy host with new pages those two took up to 75 ms, and the same prompt 15 s. The workload's own 18 to 29 s, on such a host, also have two prompts on one route.

## What stands in the way

**Deep pipelines.** Behind large activations a standby may not pass the next stage's, so that both can be lost together. The first stage's then trails by all that the pipeline holds: 21,000 positions with eight stages. Simulated, with copies that are three times as dear as real ones, a kill cost 0.3 to 2.4 s with four stages and 1.1 to 1.8 s with eight. Losing all eight cost 5.4 s. A standby could run ahead if a refill forked its state instead of copying it. That was not built.

## Also found

- **The copy rate climbed without end,** to 600 TB/s. The second of two pieces in one turn always waited a few nanoseconds, which counted as being held back. A queue would have needed a second to halve that away. A wait now counts from 50 µs.
- **A job that waited to have the engine alone could export a state that the other job had spoilt meanwhile.** The new turns made that likelier, and seed 8861 showed it. Such exports and steps are now withdrawn.
- **Engines in other processes can overlap.** Runs keep the one socket, and all other calls about states take a second, with its own thread and shared memory. Tagging requests on one socket would have made every engine's reader concurrent. Its gain was not measured: the shipped engines do not use it, since they compute on the cores that would copy, and the Llama engine's fork moves the tensors that a run is filling.
