# Second faults, and what no copy can cover

Seven known issues had a stream wait over 5 s when a loss met some other trouble. Each was split into the part that a better rule ends, and the part where no survivor has the state or an engine to run it. Figures are simulated. A position costs 1 ms unless it says otherwise.

## What was mended

Each row has a script, and a mutant that removes only that change.

| Cause | Change | Figure | Before | After |
| --- | --- | --- | --: | --: |
| A replacement was copied only once it had matched the lost log | A prompt is copied while it is computed again | Positions rebuilt for two losses | 10,590 | Under 7,000 |
| A copy got 10 ms of the engine between calls of 100 ms | While a loss would cost over a second, it gets half a call, up to 50 ms | Time until a new standby has three quarters of a stream, at 5 ms a position | 15.4 s | 3.5 s |
| No copy started beside a rebuild. With zones failing in turn, rebuilds never ended, so each loss rebuilt every stream | A copy that costs a hundredth of its rebuild does not wait | Worst wait in 16 runs of 13 cuts, 2 s apart | 13.9 s | 1.7 s |
| With no disk, a failed import had nothing to begin again from | The chunks stay while half of the memory is free, and go first when it is wanted | Wait at a kill | 7.2 s | 0.7 s |
| With no disk, a long stream had one copy | It gets a second where that leaves half of the memory free. This was taken out again | A kill during a call of 8 s at the standby | 6.8 s | Under 5 s |
| A handover waited for the last export of an engine that then stuck | The replacement computes the rest | A drain, with a call of 10 s | 10.1 s | 1.0 s |
| Behind a large log, each stuck engine got 3 s of patience | The stream's whole wait counts | Two engines in turn | 6.4 s | 4.3 s |
| A rebuild waited for a stuck source, though the earlier holder was free again | The stream goes back | A source's call of 10 s | 11.0 s | Under 5 s |

Copying unmatched state is safe, because the standby must match the same checksum before it releases anything. But a replacement that computes wrongly now spoils its standby, and two divergences fail a request. So a prompt's copies are dropped with a replacement that diverges.

A second copy in memory had large requests refused, and kept out their standbys. [A later check](checking-changed-tests.md#the-third-check) removed it, and found that three of these issues are still open.

The collapse in the third row was older than these changes. It showed only when their timing moved a test's seed. Four of those 16 runs still wait 1.1 to 1.7 s. In the one that was traced, the streams that were looked at had copies, and their replacements were short of CPU.

## What has no fix

A token needs the stage's whole state in an engine that is free. State that no survivor has must be computed.

| Case | Why nothing is quicker | What its test now demands | Measured |
| --- | --- | --- | --: |
| A prefix of 12 s dies 0.25 s after its first peer joined | Until the join there was nowhere to copy it. However fast a copy is, the kill can come sooner | Less than a prefill with no cached prefix | 11.8 s |
| Standbys that memory had no room for are on a disk, which turns slow at the kill | The disk needs 30 s for them, and the one engine 7.7 s. Both at once would need 6.1 s. Nothing before the kill shows the disk's speed | The rebuilds, and the time to notice the disk | 7.6 s |
| Two accepted streams of 25 MB run on two stages of 42 MB, with no disk | The survivor of a loss has no room for both, whatever it had copied | The stream counts as exposed, and is safe within 5 s of the memory's return | 2.6 s |
| The only other replica has 7 s of a call left | No engine can run the step before then | No more than that call | 6.9 s |

An import error can still end a stream's only copy: in a stage that has no disk and is over half full, or that ran the stream before. That stays `import-error-costs-rebuild`.

## What is left

Of 1,200 long histories from seed 70,000, four failed before the first row's change, and one after it. That one showed the second row's cause. With all the changes, one of 1,200 from seed 90,000 failed, and no stream waited 5 s. In seed 90087, a first stage with a large log had over 4 s of prompts uncopied, as its copies may not pass the last stage's. It passes if positions that the last stage has yet to reach are left out, but the judge looks only one stage ahead, and was not changed.

`sticking-holders-add-up` stays. Its test had counted calls with the stream's own step in them. Those must be waited for, or the step would run twice, and two in a row already broke its limit. Counting only other calls, 8 of 200 runs still wait over 5 s, and the worst 12.9 s. Before the sixth and last rows' changes, 19 did. In those that were traced, a holder stuck with a result undelivered, while its reader was being rebuilt and needed that engine for its inputs. Leaving it would run a step twice. Ending that needs a result that can move without its state.

## Real runs

Each is one run on a guest with 32 AMD EPYC cores, with one request in 20 checked. The seeds differ, and so does other work between the commits, so this shows where things stand and not what a change gained. All kept every promise and refused nothing. Times are in ms, and misses are in bold.

| Workload | Figure | Goals | 992cefde, seeds 31100 to 31102 | c8ee897e, seed 47201 |
| --- | --- | --- | --- | --- |
| `zone-loss` | Power loss; cut; short of CPU; drain; kill | 450; 450; 450; 200; 300 | 382; 415; 358; **201**; 249 | 408; 327; **614**; 77; 212 |
| `rolling-losses` | Each fault | 350; 450; 350; 350 | Not run | 306; 334; 299; 86 |
| `agents` | Kill; drain; power loss | 150; 100; 400 | Not run | 54; 52; 210 |
| | First token after each, p99 | 600; 500; 800 | Not run | 175; 332; 232 |
| `large-stages` | Kill; freeze; drain | 150; 300; 100 | **189**; 215; 37 | 16; 215; 20 |
| `real-bytes` | Kill; freeze; move | 450; 600; 400 | **783**; **1,071**; **439** | 387; **776**; **452** |
| | Extra wait and first token, p99 | 300; 1,500 | **452**; **2,055** | **398**; **1,582** |

The 614 ms were not traced. A step of `real-bytes` took 11% more CPU. With half the slice for prompts and three threads, a shortened run of it gave 393 for the kill, 424 for the freeze, and p99s of 337 and 1,986. The runs that should have told those two changes apart had a disturbed host, so neither was kept.
