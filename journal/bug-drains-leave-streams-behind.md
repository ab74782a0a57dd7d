# Two more ways in which a drain left a stream behind

**Found by** a model tester of the fixes to drains. The last release had both too.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A draining gateway refused a killed gateway's stream with 503, and exited before the retry | The dead gateway was still listed, so it looked like a better place | While it has streams of its own, a refused resume keeps it running for the retry | `TestADrainOutlastsTheNameOfAGatewayWhoseStreamItRefused` in `openai` |
| A stage's only holder left after 5 s, not 30, and the stream stalled | A gateway counted as frozen only if the stage was already draining when it gave the gateway up | It counts whenever that was | `TestALastStageWaitsForAGatewayThatFrozeBeforeItsDrain` in the simulator |

**Cost.** A gateway's drain can last 4 s longer. A stage's drain can wait for a gateway that froze up to 30 s before.

**What did not work.** Taking every signed resume during a drain had no such gap. But clients that move from gateway to gateway then held the drain open.
