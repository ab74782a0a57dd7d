# A stall with no directory ended every lease

An outside record cut all gateways off for 3 s while the directory was away. Healthy stages ran 28 steps twice.

The gateways are the juries, so every stage's lease lapsed, and vouchers extended only a running lease. When the links came back, no stage could deliver its last results. The first to fall idle began anew as guests, which dropped the results that they kept for resumes. The others then had peers, and lost their work to them.

A holder that has been asking ever since its lease ran now goes on asking, and most of its jury can renew it. One that has paused is fenced as before. No name gets two holders by this, since a name is freed only when no majority is left to vouch. The model agrees. Its one exception, members that all start empty beside a cut-off holder, now covers a holder that is still asking.

The script has 30 stalls of 3 to 9 s, after which links come back one by one.

| Rule | Stalls in which steps ran again |
| --- | --: |
| Before | 27 |
| A holder goes on asking | 2 |
| An invited stage also gives its jury one lease to answer | 0 |

That wait is skipped if the gateway has proof that too many jurors have exited. It would add 2 s to the restart of a lone gateway.

## A second reading

The fix changed the model's judges, so they were read again apart from it. Each changed line was put back in turn, with the juries `a,b`. Each then broke a promise, so none is idle, and the judges do excuse more than before.

| Line | What it now allows | Why no guarantee is weaker |
| --- | --- | --- |
| `doomed` | A marked holder whose ask is still open gets its lease back | An ask lasts one lease in the model, and two fifths of one in the code. So a pause of a lease is still fenced. `no-old-epoch` does not read this flag |
| `missed`, set and cleared | Members that all start empty give away the name of a holder that has lapsed, and is still asking | The guarantees assume that no new node starts there until the running ones have connected. Such a holder is running. `overlap-ends` still ends it in one lease |
| The operator's word | It counts only once the holder has stopped asking | `free-names` is for processes that have stopped, and are not just cut off |

The verdict is that the fix is sound. Where the directory forgets nothing, or knows that it has, `no-old-epoch` has no excuse, as before. The price falls on an operator who breaks one of those two assumptions. A holder that was cut off from its jury too used to be harmless then. Now it can return, until its jurors have reached the new directory.

`make jury-model` then broke no promise in any of its ten sizes, the largest with 180,552,651 states. Each of the 31 removals broke one, and the two runs for the exceptions showed them.

One script had a lone gateway wait for the directory after a pause. Its stages now get their leases back from it, so it goes on as a guest with all state. That script now pauses the stages too, and a new one has the gateway alone.

## What failed

If the jurors are dead, stages must still begin anew, and their undelivered steps run again. Keeping their state for the next instance's resumes spared every step in 15 of 18 restarts of a lone gateway. But it failed three other scripts, two of them because a stage held state after its last client had left, so it was left out. [A later fix](guests-dropped-their-results.md) keeps the instance itself, and needs no wait for the jury.
