# After one kill, streams stalled on a survivor that was paging

**Found by** a model tester of the clients.

**How it showed.** Chats with 250 KB of fields filled two replicas, and one was killed. 161 of 220 failed as `stalled`, and with shorter answers many waited until others had completed.

**Cause.** Turns in memory came to take all of the engine's time, and then two things never got any.

- Imports were ordered by when their binding had begun its work there. For a paged one that never changes, so the oldest generations took turn after turn, ahead of those that the failover had brought.
- Imports go before rebuilds and prompts, which is right only while they come to an end.

Fields are not needed for that: in the simulator, state alone failed 18 of 100. They make it likelier, since their text stays in memory and each turn decodes it again, and admission took a stage with a disk to cope with any loss.

**Fix.** A paged binding's import is ordered by when it got its memory. Paging has at most half of the engine while other work waits. And a stage admits only the fields that its peers could hold after its loss.

**Test.** `TestStreamsThatCameInAFailoverGetTheirTurnsInMemory`, which needs both changes to the scheduler, and `TestOnlyTheFieldsThatASurvivorCanHoldAreAccepted`.

**Cost.** Two replicas fill only half of their memory with fields, and ten nine tenths. Paging is slower while there are prompts.

**What did not work.** The first guess was a wait for memory that never ended. But the line for memory moved within a quarter of a second, and the streams that starved were in the scheduler's queues. Sharing the engine alone still failed those 18.

**The same kind.** A stream that nearly filled its stage could not fit the survivor beside the text of others' fields. At the head of the line it had them all paged out and handed back, and they came back with their fields: 16 of 23 failed in the simulator. Admission now leaves room for a stage's longest generation beside fields and notes (`TestALongStreamFitsASurvivorBesideTheFieldsThatItAccepted`). That must count a peer that has just gone, or the room is given away in the failover. One that still cannot fit, as among resumes, is handed back at once and waits alone (`TestAStreamThatCannotFitBesideFieldsHoldsUpNoOther`).

**Left as it is.** An engine that is busy with paging gives each stream about one token a turn.
