# A request that is disturbed before its first token can start with no standby

**Found by** a model developer, with the simulator's runs of long histories.
**Open.**

**How it shows.** A request on a stored prompt is resumed while its first token is held. It gets that token at once, with nearly nothing copied.

**Cause.** A resume cannot be held, since its stages may need the held positions to hand back. A request with two strikes gets no standby until it has had two tokens. And a resume adopts only the old standby, so a reserve that a drain was making starts again.

**What was fixed.** A cursor now names a standby from its first positions on, and not only once it has caught up. A resume adopts a standby on a draining holder too. Before its first token it adopts only once the holder is lost: adopting on suspicion failed if the standby was one position ahead, and the stream was then rebuilt from nothing. The tests are `TestAResumeKeepsAStandbyThatIsStillCatchingUp` and `TestAFreezeJustAfterAResumeFindsTheOldStandby`.

**Not tried.** Holding a resume's first token at the last stage, and naming the reserve in cursors.

**Test.** `TestARequestResumedBeforeItsFirstTokenStartsProtected`, which is expected to fail.
