# The live page took a gateway's own drain for the loss of every stage

**Found by** `TestLivePageRecordsALoneGatewaysCrashAndNotItsDrain`, which failed once.

**Cause.** A gateway that leaves closes its links, and its view then has every stage as exited. The page could look just then. That did no harm until the page began to save its incidents at an exit.

**Fix.** A gateway that has said goodbye lists no holders.

**Test.** `TestAGatewayThatHasLeftCallsNoStageGone`.

**Cost.** None.
