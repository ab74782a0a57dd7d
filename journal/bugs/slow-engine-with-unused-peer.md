# A slow engine was not left for a peer that had run nothing

**Found by** a model tester, who slowed a stage's calls to 100 ms.

**How it showed.** The stream stayed there beside an idle replica. The tester had large logs, but the simulator shows it with small ones too.

**Cause.** A call counts as slow by comparison with the peers' latest calls. If no peer had made one, there was no verdict.

**Fix.** A stage that has run nothing reports the quickest call of its warm-up. That and the warm-up's pace stand in until some peer has made a call.

**Test.** `TestASlowEngineIsLeftForAPeerThatHasRunNothing`.

**Cost.** A few bytes in such a stage's reports. A healthy engine whose real calls take over ten times what its warm-up suggests is left once, and the peer then has calls to compare.

**What is left.** A peer that has had no warm-up either still gives nothing to compare with.
