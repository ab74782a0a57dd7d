# When a resume's search may end

## The problem

An outside record of real processes had healthy stages run steps twice in three of 73 runs, where 20,000 simulated runs had shown nothing. Two known issues did the same. And when a zone was lost with its gateways, resumes waited 688 ms after a kill and 1,070 ms after a power loss.

| Where it showed | Cause |
| --- | --- |
| All gateways were cut off for 3 s, or one gateway's network flapped | Links came back one by one. A search did not wait at all for a holder that had long been silent, and gave a suspect two permits, so the first link to return got the work |
| A gateway had no directory | It could not know a stage that had joined since |
| A gateway paused while the directory was down | A stage of a small cell had only that cell's two gateways on its jury. Its lease ended with a result undelivered, and the other gateway, which had five jurors, went on |
| The only gateway's machine was cut off | It was its own jury, and took its lease for a sign that its network worked |
| A zone was lost | A search waited two permits for silent holders, and two more for a read of a directory that had lost its leader |

The first guess was that all came from promoting a standby without knowing what its source had computed. But in the traced runs the cursor named the right holder, and in two of them no standby took over. What most had in common was a second failure detector, made of timers, beside the one that judges running work.

## What was built

- **A search waits for a holder until it answers or is given up,** on the same evidence as for running work. It has idle holders polled and witnesses asked about them. This also replaced the second for which a woken gateway, or a resume in another cell, waited for a first answer.
- **A search that has accounted for a stage does not wait for overdue holders.** It has found the running binding, or else the named holder has failed and its standby has answered. Overdue means a permit with no answer, and no recent cut of the gateway.
- **Holders introduce stages.** Each gateway tells the four oldest holders of each zone about the stages that it uses. A view lacks only the newest stages, so a gateway that knows any live holder knows the oldest. They send what it lacks ahead of their answers. The read of the directory is gone, and so is the refusal of resumes by a stale gateway.
- **A small cell's stages get jurors from the next cells,** up to five in all.
- **A stage whose lease is running out says so,** and its work moves while it can still deliver. A later record found this: a stage had claimed its name as the directory went, and never got a jury.
- **A gateway that is its own jury** moves nothing for 30 s while it hears neither the directory nor another machine.
- **A witness is also asked about one neighbour of the suspect.** Otherwise an exit behind a cut link cost the whole machine its work. The stricter simulator found this.
- **Results stay for 30 s if a gateway has sent their client away,** since all gateways may be in trouble.

## What each change gained

These are single scripts in the simulator, in `searches_test.go`, `stale_test.go` and `flaps_test.go`.

| Script | Before | After |
| --- | --- | --- |
| The holder's link comes back last | 1 step again | None |
| A woken gateway reaches its holder late | 1 step again | None |
| A resume at a gateway with no directory | 1 step again, and 2.5 s | None, and under 200 ms |
| A small cell loses the directory and a gateway | A stage is given up, and 3.8 s | 25 ms |
| A stage has no jury when the directory goes | 507 positions lost, and 1.9 s | None, and 34 ms |
| A zone is killed with the gateway, and the directory is down | 277 ms | 37 ms |
| The same with a power loss | 479 ms | 256 ms |

On real processes and 32 cores, each of `whole-zone`'s two events was played by itself at 26 s, with no restart. These are the worst extra waits on three seeds, in ms. The later commits also have other changes.

| Event | 992cefde | After | Goal |
| --- | --- | --- | --: |
| Kill | 379; 719; 526 | 660; 429; 345 (a20c8c50) | 400 |
| Power loss | 970; 580; 721 | 492; 767; 477 (0c7b0010) | 500 |

The medians fell, but the ranges overlap, and half of the runs still miss their goals. In the simulator's replay of the power loss, resumes that had lost a stage went on at the last verdict, after 198 to 240 ms, and their median token came 50 to 100 ms after that of other streams. The rest of the real wait was not traced.

## Why the checkers had missed it

- The simulator reported a gateway's cut, its loss of the directory, and any outage of the directory as a cut of every stage. That excused every step for 5 s. Now it reports only the leases that really ended, and cuts that left the gateway some stage.
- Its cuts healed on all links at once. A new fault brings them back over 1.2 s, in a mode in which no stage fails: `make sim MODE=resumes`. A search that passes over silent holders fails there within 31 seeds.
- With no list of faults, the audit took every holder that a resume passed over for unreachable. Gateways now record whom they give up, and the audit demands that of a holder that went on working. With a list, a gateway's cut excuses nothing once it has healed.
- Steps after a hang-up were only counted. The record now says whether results were to be kept, and freeing them within 5 s breaks the promise.

## Options that lost

These were argued, and not built.

| Option | Why it lost |
| --- | --- |
| A standby or a neighbour names the holder | A stream that runs wholly on a new replica, with no standby, leaves nobody to ask |
| A stale gateway asks other gateways | The informed one may be the one whose death caused the resume |
| Holders pass news to every gateway that connects | About 1 MB for each visit to a cell, just when a zone has been lost |
| All results stay for 30 s | Six times the memory for results, which have filled a stage before |

## What failed

- **Waiting for every holder's verdict** was the simplest rule, and passed the simulator. Commit 960ac348 has it. On real processes, in a shortened `whole-zone` on a busy host, the resumes of one run waited 3.1 to 3.4 s, and other streams 0.3 s. The likely cause is that timeouts had stretched with the takeover's strain before an idle holder was missed. Hence the second rule above.

## What has no fix

- **A gateway that is alone with its machine's stages** sees the same whether its own link is cut, or all other machines and the directory are lost. It cannot both spare the steps in the first case and keep the 5 s in the second. It now waits, as 4184008 did, so in the second case the streams of the lost machines fail. If the directory is on its own machine, it gives the others up after 1.7 s, and they are about to lose their names anyway.
- **A stage whose lease has ended** may deliver nothing, since its name may have a new holder. If its work could not move within the last second, its last step runs again.

## What is left

A resume passes over an overdue holder that its cursor does not name, if the stage is otherwise accounted for. Steps run again if the client had missed a failover to that very holder. A resume that comes over 5 s after a hang-up is still a new request.

Guests that started with no directory are introduced too, but only by a holder that the asking gateway knows. If a cell has none left, a resume in another cell misses its state. That is the known issue `cell-of-guests-redoes-step`.

## Fresh seeds on c464683f

From seed 20,000,000, the simulator ran 300,000 seeds in its usual modes, and 20,000 in each of `tiers`, `cells`, `resumes`, `forks`, `juries`, `flaws` and `troubled zones`. `long histories` was not run. Six of the 440,000 failed, and none gave a wrong token. [The search before it](fresh-seeds.md) says which known issues the simulator excuses.

| Seed | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| 20017363, resumes | Two healthy stages were given up, and ten steps ran twice | Two cuts of the only gateway came 0.8 s apart, and its links to those stages stayed down through both, for 2.2 s. A cut starts a suspect's 1.7 s anew only if the gateway hears nobody for two permits, here 480 ms. The second left a gap of 315 ms | Open: `brief-cuts-redo-steps` |
| 20096952 | One step ran twice | A first stage's only replica left as its drain timed out. The gateway had three tokens, and the client resumed with two. The simulator excused that only at a last stage | Fixed: the stage [stays for a resume](flushing-halts.md#a-token-at-the-gateway-is-not-yet-at-the-client) |
| 20007447, tiers | A client had no ending after an hour | Every link lost, repeated and reordered frames for that hour, with a window of one position, and there were 1,933 failovers. A batch request got a new position every few minutes, and completed 3 s after the fault | No promise is broken, since batch work may go ten minutes with no progress. The run's limit was not raised, so the seed still fails |
| 20124561 | A bad request ended five processes, and not three | Only its rebuilds crashed. After two of those, its last token arrived, which had passed that stage earlier. Completing cleared its record. The client had missed that token, and its resume began with no failures | Fixed: a completion clears the record only if a position has passed each failed stage since |
| 20041799, 20147329 | State outlived a call of 15 s by up to 110 ms, where 10 ms are allowed | Its gateway's session had fallen silent during the call, and the state was freed only at the next look at owners. In the second seed the results then stayed for 23 s, as they should | Fixed: it goes with the call |

Two fixes for the first were argued, and not built. A shorter gap would also break the contact of a gateway whose few holders are merely late. Starting the time anew whenever another link comes back would let one flapping link keep work on an unreachable stage for ever. Both trade a repeated step for the 5 s.

## Three seeds that failed on 63c90d4a

None gave a wrong token. No check was loosened, so all three still fail.

| Seed | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| 31034562 | One step ran twice | A halting stage's [heir halted too](flushing-halts.md#what-is-left), and a resume had missed a token | Open: `halt-and-resume-redo-step` |
| 31094650 | Two steps ran twice | A stream that was not resumable was preempted, so its stages kept no results. Its client came back one token short. The simulator excuses that after a hang-up, but the audit does not count a preempted launch as one | No promise is broken, since only a resumable stream leaves results |
| 31052357 | The audit saw no progress for 37 s | Every link was noisy. A first stage ran 84 positions of a prompt, and was lost before any news of them reached the gateway. The last stage's standby took over with 64 stored. The first stage's heir then told of 41, which were new to the gateway, so its 30 s began anew. The request later failed as `stalled` | No promise is broken, since progress is what the gateway learns. The audit allows for untold positions only if a later stage's first binding had found them all stored |

No stage halts in the last two.

## Fresh seeds on 8e40fd22

Five of 300,000 seeds from 32,000,000 failed. Each fails again with `make sim SEED=n`. None has been traced to its cause, so none is matched to a known issue or has a test of its own.

| Seed | Kind of run | What happened |
| --- | --- | --- |
| 32122014 | `planned` | Two steps ran again after a hang-up |
| 32027066 | `storm` | One step ran again after a hang-up |
| 32005481 | `unhealed` | A client never got its ending |
| 32058505 | `storm` | A request failed as `stalled`, which the simulator calls needless |
| 32027481 | `poison` | More processes ended than the simulator allows for its bad requests |
