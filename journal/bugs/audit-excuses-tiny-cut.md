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

**What it still passes.**

- `pause-in-close-starts-late-steps`: a step's time is that of its permit's check, so this looks like a pause inside the call.
- `resume-skips-late-heir`, if its cut is listed. A fault cannot say that it hit one link, and the heir had no work from another gateway to show that it was reached.
- `haproxy-reruns-whole-reply`: nothing ties the two requests together.
- `inexact-resume-redoes-middle-stage`. A gateway records a fork as a failed call, and that word is still believed. This cause was only read.
- `guest-delivers-old-epochs-result`: a frame is judged by the name that it is sent under.
- With no `--faults`, a gateway's verdict is still believed.

**What the simulator is spared.** In `sim/waivers.go`, random runs waive the rules on healed faults and on holders that work for others. 14 of 20,000 seeds broke one. In seed 2787 a stage was given up 0.37 s after the last noise, with steps that it had begun since.

**Wrong guess.** The full holder's case looked like one of keeping time. It passed because a binding that was declined has no time, so the whole check was skipped.
