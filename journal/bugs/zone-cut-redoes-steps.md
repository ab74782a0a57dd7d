# A gateway that was cut off gave healthy stages up

**Found by** a model tester, whose record had repeats in 163 requests over 43 cuts of a zone. `mute-gateway-redoes-step` and `resume-after-cut-redoes-step` were known issues of the same kind.

**Cause.** Witnesses that shared the gateway's cut bore its silence out. A report counted as contact though the gateway could send nothing. And a resume skipped holders on old verdicts.

**Fix.** Witnesses are asked only after a proof, newer than the silence, that the gateway is in touch: most machines have acknowledged its frames, or its lease was renewed from elsewhere. Time with no such proof and a lapsing lease does not count against a stage. A resume has holders that were given up judged anew.

**Tests.** `TestAGatewayOnTheSmallerSideOfASplitBlamesNobody` and `TestAResumeJustAfterACutFromAStageRedoesNoStep`. With real processes and one seed, a zone's cuts repeated 92 positions before and 15 after.

**What is left.** Fourteen of those were steps in flight inside the zone, for gateways outside it. From there the cut looks like a loss of power, so no rule can spare them and keep the 5 s. [Steps for the zone's own gateway](zone-redoes-its-own-steps.md) were another bug.

**Cost.** A suspicion polls up to three quarters of the machines, within a budget. A loss of most machines is acted on after the next renewal, or after 3 s if the gateway's own machine or zone gives that. A resume waits up to 1.8 s for a stage that only its gateway misses.

**Not built.** A sign from another zone is a cheaper proof, but says nothing if zones are unnamed or the split is elsewhere. Demanding the proof only at the verdict would let a finding from within the cut count once it heals.

**Tried for `cut-off-zone-redoes-step`, and not kept.** A stage lost its work after one permit only if its own machine still answered, and otherwise after 1.8 s. That spares the step in a cut of 1 s, but only moves the limit. Both tests of `thin-cable-redoes-steps` still showed their bug. A machine's loss cost 2 s in place of 0.3 s, 18 other scripts failed, and in one of them a resume waited 6.8 s.
