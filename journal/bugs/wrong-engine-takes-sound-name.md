# A faulty process took the place of a stage that had crashed

Fixed in part. **Found by** a model tester on related code, and shown again in the simulator.

**How it showed.** Every process of a stage was killed. One came back with other answers, and was admitted. 20 of 20 answers were wrong.

**Cause.** Unless there had been a dispute, the findings lapsed with the last admitted process, to make way for other weights. A crash counted as much as the drain that the guide asks for.

**Fix.** They lapse only if the last one was drained or cordoned. If the engine replays, a newcomer takes the last specimen that the crashed one had answered.

**Test.** `TestAWrongProcessDoesNotSucceedAStageThatHasCrashed`. `TestAPeerThatHasGoneKeepsNoNewcomerOut` had demanded the opposite where the crashed process was the wrong one, which looks the same. It is now `TestAPeerThatWasDrainedKeepsNoNewcomerOut`.

**Cost.** If a stage's only machine was wrong and crashes, a sound one stays out until a second starts, or the gateways restart while the stage is stopped. That is `tie-loser-stays-out`.

**Wrong guess.** A standing does not pass with a name. A wrong process that came by `--replace`, or beside a live peer, gave no wrong answer in any script.

**What is left.** After a drain of every process, or at a gateway that has started since the crash, a faulty process looks like new weights. The row keeps this file's name.
