# A stage was given up behind a bridge that it no longer needed

**Found by** the simulator, in seed 18435, once it stopped excusing holders that work for others.

**How it showed.** Packet loss made a gateway reach a stage by way of another. The loss ended, and then the link between those two stages was cut. The gateway gave the stage up, and a step ran again, though its own link worked.

**Cause.** A session on a bridge tries the direct way once a second. A silent one is also redialed, but only if a witness reaches the stage, and here the witness was the bridge.

**Fix.** A suspect behind a bridge is dialed directly at once.

**Test.** `TestAStageOutlastsTheBridgeThatItNoLongerNeeds`.

**Cost.** A few more dials while a bridged stage is late.

**Wrong guess.** Dialing it after the usual two heartbeats came in the same moment as the verdict.
