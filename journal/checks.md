# Finding a machine that computes wrongly

## The problem

A third replica joined two sound ones on a machine that miscomputed and raised no error. 19 of 60 answers were wrong. Peers were
compared only if the model had no `Settings`, and only at their start. A rebuild that diverged counted against the stream, and never
against a machine. The same test now gives 60 right answers.

## The design

Gateways count votes, and the stage records the outcome, so all gateways agree without a write to the directory.

- A stage's answer to a fixed input is in the record with which it claims its name. Admission is a vote on those records, and costs no
  round trip.
- A stage asks one gateway for a check when its own budget allows. The gateway gives a fresh seed to five machines. Each answer checks
  the stage that gave it, so no work is spent only on voting.
- Only if the answers differ, or all come from one machine, is the input computed again, together with the fixed one. That shows who
  has changed.
- Copies, stored chunks, generations and cursors carry the holders that their state has passed through. A conviction is a list of
  such holders, which stages and gateways tell each other.

## Options

These were rejected by reasoning, and were not built.

| Option | Why not |
| --- | --- |
| Stages ask their peers directly | Each would need a view of the fleet and of who is silent. Gateways have both |
| Every gateway checks every stage | The cost would grow with the number of gateways |
| The loser exits | Its supervisor would restart it with a clean record, and it would win as soon as its peer was away |
| Drop every stored prompt after a conviction | One bad machine would empty the cache of the whole fleet |
| A Bloom filter of makers | At 64 bits and four makers, about one innocent stream in a thousand would fail |
| Let a lone replica serve after it has changed its answer | It would give answers that are known to be doubtful |
| Vote on builds too | A build must match across stages, and for engines that get no made-up input. That check stays as it was |

## Measurements

All are from the simulator, except the last row.

| What | Result |
| --- | --- |
| Engine's time at 5 ms a position, with 1, 3 and 40 machines (1, 1 and 6 gateways) | At most 0.51%, 0.50% and 0.82% |
| Messages a second for each stage, at 50 µs a position, in the same fleets | 2.5, 1.3 and 2.2 |
| Time to find a machine that gets every position wrong, or a tenth of them | 1.0 to 1.5 s, and 1.0 to 3.5 s |
| Workload `device` before its first fault, without and with checks: extra wait, p99 and most | 102 and 141 ms, against 104 and 135 ms |
| Real processes, with a Python engine that goes wrong while it runs, in one run | Found in 1.1 s |

## What went wrong

- **Probes with a random sampling seed.** Engines that log by seed take two probes with the same one for a step that ran twice. So an
  engine whose answer ignores the seed gets a new one each time. At the last stage, two seeds gave the same two tokens by chance, and
  3 of 3,000 simulated runs shut out a sound stage. A real sampler that uses the seed only for ties would do the same. The last stage
  now always gets the shared seed.
- **Waiting for a majority that no late answer could overturn.** With two against one and a slow fourth, a conviction took 30 s. A
  peer that has given no answer in 1 s now counts only in a tie.
- **Every holder of a stream counted as its maker.** One run in 10,000 failed a stream whose holder had frozen before it computed
  anything. A binding that has passed nothing on is now struck out.
- **A mutant that admitted every newcomer survived,** since the next count convicted it before a request came. The test now demands that
  it is never admitted.

The change adds far more code than it removes. It deletes only the old comparison of samples, since nothing followed state to its maker before.
