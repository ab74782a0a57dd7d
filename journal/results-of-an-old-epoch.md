# Keeping a guest from delivering its old epoch's results

[The bug](bugs/guest-delivers-old-epochs-result.md) is fixed. This entry has the analysis and a trial first, and then [what was built](#what-was-built).

## How often it shows

Each row is 12,000 seeds of `make sim MODE=juries FIRST=5000000`.

| Version | Seeds that show it |
| --- | --: |
| As it was | 10 |
| The simulator lets a guest keep its name for its next claim, as a real one has always done (1567b5c1) | 4 |
| And a juror acknowledges no mark of a holder that serves it as a guest (73cd1fd5, taken back) | 4 |

So six of the ten were the simulator's own, and the product is no better than it was. The last row lost because a juror that sees the directory again acknowledges within milliseconds, before it has met the guest.

**A wrong guess.** In three of the ten, and in seed 5000091, the gateway took a prompt's positions from 0. That looked like a stored turn, which a guest could simply forget. The traces of two show retries that took over an earlier try's steps. To forget those is to run them twice. No seed showed a stored turn, though one could.

## Why a small change cannot close it

A stage with no directory, and no majority of its jury, cannot tell a split in which it has a successor from an outage in which its jurors have restarted. A result that only it has can be delivered, computed again or withheld. The promises rank those as withheld, then delivered, then computed again. But withholding alone would make every stream wait for the directory, and fail after 29 s, whenever most gateways restart in an outage. Today those go on after 2.3 s, and a split with a successor is far rarer. So withholding must come last, after the common cases no longer need a guest.

## The design

1. **A restarted gateway takes its predecessor's seats.** Rule 5 lets a gateway that has proof of another's exit acknowledge in its place. It may as well vouch in its place, if nobody has acknowledged that key for that juror.
   - A juror writes each key to its folder, and syncs it, before it acknowledges. A disk that hangs then reserves names, so a juror with no folder must stay as it is, and leave no seat.
   - Only one process may inherit a juror, since gateways can share a folder. It takes the exited one's lock for good, and no other acknowledges for that juror.
   - A voucher names the juror for which it is given. The heir dials the stages of its saved view, as a guest does now.
   - Rule 2 already lets a holder that has kept asking go on after a lapse. So the stage keeps its name and epoch, and is never a guest. `internal/verify/jurymodel` needs the new rule first.
2. **A stage starts no step in the last part of a lease that nobody extends.** What it has computed then reaches a live reader under the epoch that computed it. This covers a jury that is gone for good while the stream's own gateway lives.
3. **A guest that has kept its instance withholds the rest.** It notes for each binding how far it had computed. It sends no position below that, as output or as a copy, until it has its real name again with no holder in between. A claim can tell: `Trade` succeeds only while the old record is there. If another has had the name, the stage drops those bindings, as one that has paused does.
   - Positions before a token that the client has seen may be computed again, since those are rebuilds. So only a stream whose last step reached nobody waits.
4. **Then** `TestKnownAGuestDeliversAResultOfItsOldEpoch` becomes a plain check, with a stream that waits or fails.

**What it costs.** A synced write before a name comes free. And streams wait for the directory if most gateways restart in an outage without their folders, as on Kubernetes with no volume. Steps 1 and 2 gain by themselves, and weaken nothing, so they can land first.

## A trial of the design

c26d38af has it, and `EPOCH_TRIAL` switches its parts on. It is the best case. A restarted gateway gets its predecessor's seat and all its promises
from the simulator, with no disk. A position that had been delivered is sent again, where the product would have to compute it again. The rows are the 60 scripted tests
of juries and guests.

| `EPOCH_TRIAL` | The known test | Other tests that fail |
| --- | --- | --- |
| `withhold,refill` (step 3) | Passes | Two, in which all gateways restart with no directory: streams fail |
| `withhold,refill,heirs` (and step 1) | Passes | Three, and no stream fails. Waits of 3.6 s against a limit of 3, and of 6.1 s against 5. A dead holder's name stayed reserved in one, perhaps since the trial reuses jurors' ids |
| `withhold,rest,refill,heirs` (and step 2) | Passes | Those three, and a stream fails in a fourth |

Of 600 seeds of `MODE=juries` from 5000000, one accepted an old epoch's result before (5000136), and none with steps 1 and 3. Generations that failed went from 59 of 2,226 to
60 of 2,237. Seed 5000593 runs a step twice in both.

**Wrong guesses.**

- Step 2 is not needed. `leaseOutlastsCall` already does it, and a longer rest only failed a stream.
- A guest cannot withhold all that it computed. A resume reads each log again from 0, so streams failed whose every result had been delivered.
- A seat is not enough for step 1. The new gateway's invitation arrives before its voucher, so the stage has to give restarted jurors time before it becomes a guest.

**What the product still needs,** besides the disk and the model of step 1:

- A reader must drop results that were sent under the old name and arrive under the guest's. Links keep their frames across a change of name.
- Results also leave a stage as copies, as results that it hands on or shelves, as stored prefixes, and as checksums, from which a gateway can read tokens.
- A delivered position must be computed again by a refill, and the audit must count that as the guest's own work.
- A stage that has become a guest must still take vouchers for its old name. Otherwise streams fail when gateways return seconds apart.

Step 3 alone would end the bug, but would fail streams whenever all gateways restart in an outage. So none of the trial went in.

## What was built

**Seats** (`internal/jury/heirs.go`). A juror syncs each acknowledged key and each reported incarnation to a file beside its lock, before it tells the directory. A stage that lacks a juror asks the guest gateways on that juror's machine. One of them then locks the file, and vouches in its place. Any other process that answers for an exited juror first removes the file. The model has the rule, and two new removals break it.

**Waiting for heirs needs no timer.** A stage turns a restarted gateway's invitation down for as long as it keeps results for a resume. So gateways may return seconds apart, and a guest need never take its old name back.

**A guest sends no old result** (`holder/epochs.go`). Each binding notes how far it had computed. What follows depends on who asks for less than that:

| The reader | Gets |
| --- | --- |
| Has the positions already | A checksum. A gateway gets the tokens, and only compares them |
| Is a stage that lacks them, and some reader has had them all | A refill |
| Any other | Nothing. The stream waits for the directory, and fails after 29 s |

If the directory returns in time with the old record still there, the name had no other holder. The stage then delivers all as before. What happens if the name was freed is [below](#a-freed-name).

**A guest gives up its permits** until each owner has acknowledged a frame that followed its new name. The directory's news that the old name has gone can overtake that, and the owner then ran the guest's first steps again elsewhere (seed 1466 of `MODE=cells`).

**Results that are still on their way are thrown away** (`link/disowned.go`). The guest's greeting says how many messages it had sent under its old name. A reader drops the results among those, and asks for them again, which the table above answers.

### Simpler rules that lost

These were argued.

| Rule | Why not |
| --- | --- |
| One juror may extend a lease, and all must agree to free a name | It needs no withholding. But every name of a lost zone would stay reserved until that zone's gateways returned |
| Keep a silent holder's name reserved until its results have expired | A guest's log lasts as long as its stream, and every successor would be a guest |
| A stage with work never becomes a guest | The loss of most gateways in an outage would fail every stream |
| Halt before the lease ends, leave the results with a gateway, and start anew | Every stream is rebuilt, and a fleet that is only short of CPU would halt |

### What went wrong

- **The first heir took every seat in its folder at its start.** But gateways of one machine share a folder by default, also across clusters and models. It would have held seats whose marks it never sees, and kept those names reserved. A seat is now claimed only when a stage asks for it.
- **A longer ask changed the seeds** of scripts that have no outage, and one missed its limit by 8 ms. The seat now travels only in an outage.
- **The last stage withheld everything from a gateway that had started anew.** That reads its tokens again from its client's first. What counts is the first token that it lacks.
- **The first fence ended a link** that had an old result on its way. Its owner then took the stage for lost, and a step ran twice (seed 1232 of `MODE=resumes`).
- **Withholding was for good at first,** so an outage of 3 s failed streams.
- **Then it was for good if the name had been freed,** even with no successor. A split of 3 s failed a stream in 25 of 4,000 seeds of `MODE=juries`.
- **The first test of an heir's promises could not fail.** The restarted gateways knew the successor, and never met the old stage. Its mutants showed that.
- **A wrong guess:** that gateways with no folder would lose by this. Such a gateway cannot start in an outage at all.

### What it costs, and what is left

- A name comes free one synced write later. If half of a jury's disks hang, it stays reserved.
- If most gateways stay away in an outage, a stream fails if a stage has a result that nobody has received. Most resumes that come after the stage's lease has ended are such streams, and so is one whose call outlasts the lease. They used to complete, and now do only if the directory returns within 29 s.
- If all gateways die and only a minority returns, stages that have results serve again after up to 37 s, and not 2.
- State is no reply, so it stays in use. A guest's copies and stored prefixes also carry outputs. A copy stops before the first that nobody has accepted.
- The audit used to count any frame below the old length. It now leaves out the positions that the reader already had, and those that a refill has computed again.
- Two mutants of the policy were removed, since no script catches them now that restarted gateways make no guests. One ended `JoinsGuest`'s use of a link, and one an entry's `gaveUp`. Both rules stay, and may be needless.

### Seeds

No seed of 4,000 of `MODE=juries` from 5000000 breaks a promise, or fails a stream needlessly. The last three that did showed a last stage whose token only a dead gateway had received, a hand-over that waited for a withheld result, and a gap in the simulator, whose guests never took a name from the directory. The first two have no scripted test. Before the last changes, 3,000 seeds of `MODE=resumes` had 462 failed generations and 90 redone steps, as they had without any of this.

## A freed name

**The problem.** At first, a guest whose name had been freed gave up a binding whose result it withheld, and that step ran again (b096993b, f3d750d5). The guarantee gained the words "lost its name". The audit let it pass, since the gateway recorded a failed call. But the stage was healthy and in reach, so ea9b975e's terms did not excuse the repeat. A step that runs twice is worse than a failed stream.

| Rule | Outcome |
| --- | --- |
| Fail every stream whose stage's name was freed | It had been tried: 25 of 4,000 seeds of `MODE=juries` failed a stream, mostly for a split of seconds with no successor |
| Deliver once the stage holds the name again, whoever had it in between | Argued. It needs no new key, and no process has a newer epoch by then. But the result is still from before another holder's epoch |
| Read the name's history from etcd | The members keep only seconds of it |
| The directory remembers whose lease of a name has run out | Chosen |

**The rule.** The write that frees a silent holder's name leaves `closed-freed/NAME#TOKEN`. Any claim of the name deletes that, so does a new incarnation, and the reaper does after 90 s. A guest whose own token is still there trades the name as if its record were, and delivers. Otherwise the stream fails as `stalled`, as it does while the directory is away. Giving up, its cause `Fenced` and the record of a failed call are deleted.

**Figures.** In 2,000 seeds of `MODE=juries` from 5000000, three fail a stream for this. One had a successor, and two had a wiped directory, which can prove nothing. The simulator excuses a stalled stream only in those two cases, and only if that stage withholds its result as it ends.

**What went wrong.**

- The key was at first written only for a name that a jury had freed. A stage that had no jury yet could prove nothing (seed 1599 of `MODE=cells`).
- The proof lasted only for the one lease in which a traded name is kept. A directory that is closed or in doubt grants nothing for longer (seed 6001284 of `MODE=juries`). A trade now leaves such a key too.
- The simulator's excuse at first asked only whether the stage had ever worked for the stream. A model tester found that too wide, and the second of these seeds showed once it was narrow.

**What is left.**

- A stream whose stage knows of a successor still waits its 30 s. To fail it sooner would need a message, and the stage would have to keep the result for a resume all the same.
- The loss of one cell's gateways in an outage makes guests of its stages, so it can fail streams too, though most gateways live. In the case `cell-loses-its-jury`, 44 of 45 streams completed on nine cores, and none in two runs on four saturated ones. ea9b975e completed all 45 on nine. A last stage could leave its unread tokens with a live gateway before its lease ends. That was not built.
- The audit follows a result through one takeover, and not two. With two, only a script's own count catches the mutant "but only those of its last name".
- A process of ea9b975e does not delete the key. If one takes the name and drains within those 90 s, the guest misses that holder. It has the newest epoch when it delivers.

**The audit was wrong in both directions.** It did not look at results that came under the real name again. And it took for old what a guest had computed under its made-up name, once it had a guest's name from the directory (seed 91302540 of `MODE=juries`, on 298d1883). It now goes by the claim with which the stage left its real name.

**The simulator** claimed a name beside the trade, where a node claims after it. With a freed name the claim won that race, and hid the proof.
