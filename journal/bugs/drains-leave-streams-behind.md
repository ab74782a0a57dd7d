# Two more ways in which a drain left a stream behind

**Found by** a model tester of the fixes to drains. The last release had both too.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A draining gateway refused a killed gateway's stream with 503, and exited before the retry | The dead gateway was still listed, so it looked like a better place | While it has streams of its own, a refused resume keeps it running for the retry | `TestADrainOutlastsTheNameOfAGatewayWhoseStreamItRefused` in `openai` |
| A stage's only holder left after 5 s, not 30, and the stream stalled | A gateway counted as frozen only if the stage was already draining when it gave the gateway up | It counts whenever that was | `TestALastStageWaitsForAGatewayThatFrozeBeforeItsDrain` in the simulator |

**Cost.** A gateway's drain can last 4 s longer. A stage's drain can wait for a gateway that froze up to 30 s before.

**What did not work.** Taking every signed resume during a drain had no such gap. But clients that move from gateway to gateway then held the drain open.

## Both fixes were incomplete

A later model tester found another shape of each.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `--lease 5s`, the draining gateway still exited while it refused | The 4 s were chosen for the default lease | It takes a resume that comes again from the same place, so the lease no longer matters | `TestADrainTakesAResumeThatNoOtherGatewayHasTaken` |
| With a second gateway, two drains still lost a frozen gateway's stream | Any gateway's advice of a peer ended the wait | Advice ends it only for gateways that are not frozen | `TestAnotherGatewaysAdviceDoesNotEndTheWaitForAFrozenOne` |

**Cost.** A stage that held a silent gateway's streams can take 37 s to drain in any cluster, and not only with one gateway.

**What did not work.** Waiting for the lease, as the tester proposed, would hold the stream for all of it: with a lease of 30 s, past the proxy's patience.
