# A full stage dropped results that a resume needed

**Found by** reading [an earlier fix](late-proxy-resume-redoes-steps.md), and then shown on real processes.

**How it showed.** Four clients missed some tokens, other work filled their stages, and they resumed 14 s later. The last stage ran 214 steps again, though nothing had failed.

**Cause.** Results stay for 37 s, but those older than 5 s made way for any binding that lacked memory.

**Fix.** No result is dropped before its time. Beyond a sixty-fourth of the memory, the late ones are packed and go to the store, back to back. A holder that is reading them answers a search with "pending", and is asked again. What no disk takes stays in memory, and counts against admission. If accepted work then lacks that memory, the results go to [the gateways](halt-and-late-resume-redo-step.md), and come back with a resume. Results of a gateway that was cut off or lost no longer need a rule of their own.

**Tests.** `TestResultsOutlastAFullMemory`, `TestAFloodOfHangUpsGoesToTheDiskOrIsRefused` and `TestAResumeDoesWithoutResultsThatItsDiskHasLost`. `TestTheResultsOfManyHangUpsMakeWayWithinTenSeconds` passes unchanged, since a packed result of a short stream takes a few hundred bytes.

**Cost.** With no working disk, a flood of hang-ups gets requests refused for up to 37 s, not 5: `hang-ups-fill-diskless-stage`. What such a stage has left with the gateways is lost if those restart. A resume waits for the read, and for 3 s if the disk hangs. It then computes the results again, as after any other fault of that stage. One result at a time can take the stage past `--memory`.

**Wrong guesses.**

- The chunk that is being filled first took its whole size. That kept a prompt which needed all of a small stage waiting until the result expired.
- Any binding first brought back all of its completion's results. A preempted stream leaves some at each turn, so each return filled the memory with them, and the worst wait rose from 2.9 to 6.4 s. Only those that it could use come back now, and a newer one ends the older.
- With no disk, results first only stayed. Seed 5626 then failed two requests with no fault, since they waited longer than they may.
- Seed 2 of the overfilled fleets waited 5.3 s, not 4.9. Writing sooner, and letting claims pass a write, changed nothing: any shift of microseconds gave that wait. A stream that had waited 1 s for room was preempted, and went behind one that had just had a token. Dating its place from its last progress mended that seed, and took seed 130 from 4.8 to 5.1 s, so it was taken out again. Seed 2 passes since other changes have shifted it. That wait is `preempted-stream-waits`.

**Rejected unbuilt.** Counting all results against admission, which lets a flood refuse all work on any stage. Leaving them all with the gateways, whose restart is the usual cause of a late resume.
