# The audit excused steps that healthy stages ran again

**Found by** a model tester.

**How it showed.** With a true list of faults, `baton audit` said "promises kept" for seven kinds of run in which steps ran twice. A cut of 1 ms excused a stage's loss 4 s later.

**Cause.** Its excuses followed what the product did, and not what was promised.

**Fix.** A repeat needs a fault of the very process that had the result. The table has real runs of 95bd87c2, judged by the new audit.

| Rule | Runs that now fail |
| --- | --- |
| A cut must last a permit, as a pause must | `audit-excuses-tiny-cut` |
| A fault excuses no step that began after it | `healed-stage-is-given-up`, `healed-stage-loses-its-work` |
| A dead link between stages is no cause | `dead-links-redo-steps` |
| Results stay 37 s, also after a gateway's death, a handover or a drain | `late-proxy-resume-redoes-steps`, `drain-drops-promised-results` |
| A holder that declines a resume excuses nothing | `full-holder-declines-resume` |
| A retry with the same ticket is judged as a resume is | `lost-acceptance-redoes-steps`, `abandoned-request-runs-after-cut` |

`gateway-timeout-redoes-steps`, `resume-ignores-guest`, `restored-copy-redoes-steps` and `start-again-redoes-steps` fail too, with an empty list. The old audit was not tried on those records.

These are no excuse either: a gateway's own cut, a fault of everything, a holder's exit after its results were given up, and a cut of under 3 s through which the holder worked for others.

**Tests.** `internal/verify/audit/excuses_test.go`, and six older tests that had demanded the excuses.

**Cost.** The audit remembers each completed stream for 37 s of the record.

**A second round.** The audit still passed five of those cases, and believed every verdict if it had no `--faults`.

| Rule | What now fails |
| --- | --- |
| A guest's result belongs to the epoch in which it was computed | The release's record of `guest-delivers-old-epochs-result` |
| A fork is no failed call, if the resume left the only history that there was | The release's record of `inexact-resume-redoes-middle-stage` |
| With no `--faults`, a stage that was given up must itself have recorded a pause or a cut. A lack of answers from a paused gateway is neither | Simulated runs in which the policy gives a holder up at random |

Their tests are in `accounts_test.go`. Old records have no such accounts, so their verdicts are believed. On real processes, the last rule first called a true pause of 0.3 s a violation: the stage woke, read that it had lost its work, and so recorded nothing. It also first took the usual wait for an acknowledgement for a cut.

**What it still passes.**

- `pause-in-close-starts-late-steps`. Its record is the same as that of a pause inside the call. Recording the time of the call itself was rejected unbuilt: a pause between the check and the call can happen in any correct run. The stage's own account of the pause does not place it either. This is the known issue `audit-misses-late-step`, shown by `TestAStepMayNotStartAfterAPause`.
- `haproxy-reruns-whole-reply`. Its record is the same as that of two clients with one prompt. Matching the inputs' checksums after a gateway's death was rejected unbuilt, as it would accuse those clients. This is the known issue `audit-misses-repeated-request`, shown by `TestABalancerMayNotRepeatARequest`.
- `resume-skips-late-heir`, if its cut of one link is listed as a cut of the stage. Nothing in the record shows that others reached that stage. The manual says to leave such a cut out.
- With no `--faults`: a gateway's own cut, which its stages cannot tell from theirs, and a resume's verdict on a stage that had no work from that gateway. The first is the known issue `audit-excuses-gateways-cut`, shown by `TestKnownWithNoFaultsAGatewaysOwnCutExcusesARepeat`.

**The simulator's waivers are gone.** Random runs had been spared three rules. Without them:

- Most failures came from the policy that acts at random. It counted as a cut of every stage, and now counts against the one holder that it gives up.
- Seed 18435 showed [a bug of bridges](dead-bridge-redoes-step.md).
- A stage that works for one gateway is given up by another, if no stage can carry their link. That is the known issue `stage-of-other-gateway-redoes-step`, and only such cuts are excused.
- A resume whose rebuild differs starts afresh at every stage, as it cannot tell which was wrong. The audit excuses that, as an engine's failure.
- Seed 307 of `juries` showed [a bug after a wipe](wiped-directory-returns-and-redoes-step.md).
- Seed 48929 was not traced, and later changes have shifted it. Under lasting packet loss, with a full disk, an heir ran a step whose result its holder had kept.

**Wrong guess.** The full holder's case looked like one of keeping time. It passed because a binding that was declined has no time, so the whole check was skipped.
