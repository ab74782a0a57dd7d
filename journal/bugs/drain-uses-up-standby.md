# A drain left its heir with no standby

**Found by** a model tester (`reproduced`).

**How it showed.** Killing the heir just after a drain cost a long stream 7 to 13 s.

**Cause.** The standby became the holder, and its own standby began from nothing.

**Fix.** If the heir could not bear the exposure, the draining stage first copies to a third holder. That reserve is sealed before the handover, and then goes on as the heir's standby. It is dropped if it has more than the heir copied, and no handover waits for it inside `owner`.

**Test.** `TestADrainLeavesTheHeirAStandby`. The seeded runs call the two new verbs at random.

**Cost.** A drain of long streams takes as long as one copy of them, and waits up to 15 s for that.

**What failed.** With large logs the first version let the drain go when the reserve lacked 2.5 s. The next kill cost 12 s, since the stage before had forgotten those inputs. It now waits until the reserve has caught up.
