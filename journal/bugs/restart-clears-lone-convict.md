# A restart cleared a machine that was convicted alone

**Found by** a model tester, with real processes.

**How it showed.** With its only peer down, a machine changed its first answer and was convicted. After a restart it was admitted, and kept the sound one out. 20 of 20 answers were wrong.

**Cause.** Only a lost vote marked the findings as contested, so they lapsed with the last admitted stage.

**Fix.** Any conviction keeps the findings, at every gateway that hears of it, even if the peer was drained before. An engine that replays has no first answer, so newcomers take the specimen on which it changed.

**Test.** `TestARestartClearsNoMachineThatWasConvictedAlone`.

**Cost.** After a lone conviction, other weights need new settings or a restart of the gateways.

**Wrong guess.** The test first demanded that the restarted stage be ruled out at once. One that replays waits unjudged, with no work, while its killed peer may return.
