# A crowd of resumes was thrown back and forth

**Found by** a model tester, with 160 stages, 6,000 streams, two gateways and proxies. a027db7 has both bugs.

**How it showed.** One gateway was killed and started again at once. All streams, the survivor's too, got a tenth of their tokens for up to 52 s, and up to 701 requests failed. One run had 45,000 resumes. And of the streams that a cut-off or draining gateway sent away, hundreds or thousands came back to it, and waited for the whole cut.

**Causes.**

- 2,100 request goroutines stood at the gateway's lock, and its pulse, links and lease stood behind them for up to 1.2 s. No single turn was long. The proxy took the gateway for frozen, and moved all its streams to the other, which then did the same.
- The proxy put a gateway whose pulse was 150 ms late after the one that had sent the stream away. That one keeps what comes back.
- A gateway that was cut off went on admitting, since among 160 holders some were not suspected yet.
- Cancelling thousands of streams took it 200 ms. That counts as a sleep, which starts each silence anew, and no stream was left to show the cut. So it took itself for well for 0.5 to 2 s, just as the resumes came.

**Fix.** At most 256 requests wait at the lock, and whoever has the lock next reads the pulse. A resume tries a gateway that is late, but not yet frozen, before the draining one that sent it away. That one stays 750 ms for it. A gateway that is cut off admits nothing, and stays cut off until a holder answers.

**Tests.** `TestACrowdDelaysNoSignOfLifeAndFewOtherEvents`, `TestAResumeTriesALateGatewayBeforeTheOneThatDrains`, `TestADrainWaitsForAClientThatTriesAFrozenGatewayFirst` and `TestAGatewayThatHasSentItsClientsAwayAdmitsNoneUntilItHearsAgain`. Each rule was taken out, and a test failed.

On the tester's rig, with eight cores of a busy host and 1.6 s between tokens, one run then had two kills, two cuts, two drains and a freeze. Most moved all 6,000 streams. No request failed, and the longest waits between two tokens were 3.3 to 5.6 s. Cuts had cost 13 to 30 s.

**Cost.** A resume from a draining gateway may spend 350 ms on one that has just frozen. A gateway's drain that hands streams off takes 0.5 s longer.

**What failed.** The limit at the lock alone ended the bouncing after a kill, but pulses still came up to 350 ms late, and cuts were as bad as before. The proxy's rules alone changed nothing, since the cut-off gateway said that it was well. My first guess for that was a holder that had not been asked yet. A longer freeze limit at the proxy was not tried: a crowd of separate clients cannot see how many resume.

The first fix made two bugs, which the next model tester found. A resume tried a frozen gateway for 350 ms, and the draining one left after 250, so its streams failed. And a gateway that said that it could not serve was no witness against a silent one. But one with no tokenizer takes resumes, and behind a load balancer the pulse speaks for one gateway only, so streams waited on a frozen gateway until they failed. That rule is gone (`TestAFrozenGatewayIsLeftForOneThatTakesOnlyResumes`).
