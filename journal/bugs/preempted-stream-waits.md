# A loss in an overfilled fleet can cost a preempted stream over 5 s

**Found by** a model developer, in the simulator. **Still open.** [Earlier tries](../preempting-at-rest.md#still-failing) have the argument that no policy can end it for every fleet.

**How it shows.** In 11 of seeds 0 to 399 of `overfilled`, a stream waits 5.2 to 8.1 s. Four were traced.

| Seeds | Cause | State |
| --- | --- | --- |
| 17, 273 | A prefill was given its turn, and then took 2.3 s more to catch up with its first stage before it could leave | That time now counts as part of its turn. Seed 17 fell from 6.4 s to 5.6, and 273 is in `TestOverfilledFleetsKeepThePromise`. Seed 366 became late, and 186 no longer is |
| 58, 329 | Heirs join the line for a stage that holds one or two streams, and each turn takes nearly 2 s | Open |

[A resume](resume-drops-saved-victim.md) can also have its stages wait for memory one after another.

**Test.** `TestKnownALossInAnOverfilledFleetCanCostOverFiveSeconds`.
