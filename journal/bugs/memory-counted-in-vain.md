# Memory that was counted in vain cost two streams over 5 s

**Found by** two old tests, when new frames changed what their seeds drew.

**A loading standby counted twice.** It claims all its memory at once, and the chunks that it has fetched count in the store too. A holder that loaded two had no room for the next piece of a copy, and dropped a standby in mid-handover. The stream was rebuilt, and waited 7.0 s. Room for a copy now counts such chunks once, and that run waits 1.4 s. The test is `TestStreamsThatDoNotFitTheirHeirMoveOnInTime`. The first guess was that a running stream had displaced the standby.

**A preempted prefill left results that no resume could use.** Searches passed over them, but they kept their memory for 5 s. With two other streams' results they took 8% of a stage, so that two streams which had fitted together took turns. They are now freed at once, which took the wait from 5.4 s to 4.6. The test is `TestOverfilledFleetsKeepThePromise`. That is little slack, and `preempted-stream-waits` remains.
