# In tight memory, a resume can lose its standby

**Found by** a model tester, as a lead: a stage's kill 0.3 to 1.5 s after a gateway's had streams rebuilt from position 0, for 8 to 21 s. In one run the heir dropped two streams for lack of room, 2 ms after it had taken them over. In another, a [verdict of slowness](slow-verdict-uses-up-standby.md) had come just before.

**How it shows.** With memory for all streams on one holder, it did not show in 139 simulated runs. With memory for about four of six, a kill 20 ms after six resumes cost a whole rebuild in 5 runs of 36. Since resumes ask all holders first, it shows in none of those, and in one of 36 with the kill after 10 ms. It is not proven that this is what the tester saw.

**Cause.** Between a hang-up and its resume's adoption, a standby has no owner. Such state is the first to go when memory is needed, and only a standby with an owner can go to the disk instead.

**Fix.** A standby that a resume has asked about is kept as one with an owner is. It goes to the disk if its memory is needed, and can be adopted on the way there. One whose client has not come back is still the first to go.

**Test.** `TestAKillAfterResumesInTightMemoryCostsUnderFiveSeconds`. In 432 such runs, a stream waited over 5 s in 31 before, and in 24 after. None of those 24 had a rebuild. They have memory for three streams, and in the two that were traced an heir had four, whose turns took its engine 1.7 s each. That is open, with no fix tried, as `turns-at-heir-wait`: `TestKnownStreamsThatTakeTurnsAtAnHeirWaitOverFiveSeconds`.

**Cost.** A stream can wait a second for such a standby's memory, as it can for any other's.

**What failed.** Keeping those standbys until a running generation insists on the memory mended three runs, but a sweep of 80 with three rounds of faults each only went from 24 late to 23. It would also let the standby of a client that has gone displace one that is in use. Some of the 23 had other causes: one had no gateway that was ready, and in one the streams waited for their heir's memory. The rest were not traced.

## An import that fails at a takeover

The same tester saw one such error cost a rebuild of 16 s. That is a second fault, at the only copy. After an error nothing is known of the state, and the store frees each chunk as it enters the engine.

**Fix.** An heir keeps the chunks that are on its disk until its import has ended. After one error it begins again with a new state.

**Test.** `TestOneImportErrorAtATakeoverFromTheDiskCostsUnderFiveSeconds`. The stream waited 13 s before.

**Cost.** The disk holds those chunks a little longer. An engine that always fails on that state fails once more.

**Still open,** as `import-error-costs-rebuild`: `TestKnownAnImportErrorWithNoDiskCostsARebuild`, where [no disk keeps the chunks](../one-list-of-copies.md). Keeping chunks that are in memory would take a standby's room twice, just when all heirs need it. A standby that is partly in its engine already has no chunks for that part. Exporting it after the error could give wrong tokens.
