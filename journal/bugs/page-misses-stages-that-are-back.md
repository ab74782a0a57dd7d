# After a power loss, the page missed stages that were back (partly open)

**Found by** a model tester.

**How it showed.** Everything lost power and started again. The page said that six stages were missing, though six served. After a wipe of the directory, it also told of six lost stages when none had ended.

**Causes.** Stages that pick their own names get new ones while the old are listed. A newcomer stood in for a stage only if it came after the failure. No gateway had seen that, so it was dated by the lease's end, and a loss that was read from a file had no stand-in at all. After a wipe, the directory shows each holder as forgotten, a moment before that claims its name again.

**Fix.** A holder that the saved past lacks is a newcomer, and one that it has is none. A stage of that past which the new gateway never sees serve has failed before any newcomer came. A forgotten stage is not lost if it is back within 10 s, or the gateway still sees it serve then.

**What went wrong.** At first that was decided at once, and a model tester showed that a stage which froze just then was never missed: `TestAStageThatFreezesAsTheDirectoryIsWipedIsLost`.

**Tests.** `TestAStageThatIsBackBeforeItsOldLeaseEndsIsNotMissing`, `TestAStageThatRanBesideAnotherDoesNotStandInForIt` and `TestAWipeLosesOnlyTheStagesThatDoNotServe`. The expected failure that they replace had no restart in it, and so was the same as a new replica followed by a real loss. On real processes, a wipe and three orders of starting left nothing missing.

**Cost.** A replica that was added while every gateway was down can stand in for another that its host has lost meanwhile.

**Still open.** With no saved past, a successor looks like a stage that ran beside the old one: `TestKnownAStageThatIsBackBeforeAGatewayWithNoPastStaysMissing`. Excusing both would hide real losses.
