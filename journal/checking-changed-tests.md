# Checking the tests that a redesign changed

Six redesigns landed together, and each changed or deleted tests. A model that wrote none of them read every such change. It also ran the 420 scripted simulator tests that both commits had, and counted refusals, memory shortages and waits in each, to find triggers that no longer bit. The counting found what the authors' own lists did not.

| What had become weaker | How | What was done |
| --- | --- | --- |
| The test of other weights | Its replacement put the wrong stages on another host. On the old host they outvoted the sound stage, and served | The bug was fixed, and both hosts are tested |
| Five tests of full memory | Admission now kept memory from running out: 0 to 6 preemptions, against 1,800 to 5,300 page-outs | They overfill it again, and check that they do |
| Three tests of waits for memory | Their limits had been raised or their rival removed | The strict forms are the known issue `preempted-stream-waits` |
| A test of losing all other machines | It was deleted with its mechanism, but it also judged a bound | It is the known issue `no-witness-waits-for-lease` |
| Clients' patience on a lossy network | It was raised sixfold for one seed | Put back. The seed passes |
| The excuse for a timed-out drain | It covered every lost binding of the run | It covers only its own |

## Still weak

- Scripted tests group stages by name, so that their streams still cross machines. Real gateways group them by machine. Only some seeded runs and a few tests use the real grouping.
- Pinned seeds now draw other faults, so they may no longer play their bugs.
- A timed-out drain no longer repeats steps, but one test's worst wait rose from 2.5 to 5.2 s, and nothing judges that.
- Two of the simulator's choices, whether engines are checked and whether admission is skipped, come from one random stream.

## The second check

The jury, cells, evidence and three smaller redesigns changed tests again. Another model read the diff since dbb451e, and ran the old form of each doubtful test where it still could be run.

| What had become weaker | How | What was done |
| --- | --- | --- |
| A long cut of a lone gateway's shared machine | The script took the gateway's jury away, which no cut does | The old form is the known issue `lone-gateways-cut-redoes-steps` |
| An election, and a gateway's cut from the directory | One waited for juries, and the other lost them | The old forms pass, and run beside the new |
| The limit on processes that a bad request ends | It went from four to eight for every effect | It is eight only for exits that nobody reports |
| The same limit in cells | It was multiplied by launches, not by cells. It excused any exit while a check's state was open | It counts cells, and excuses only a check's own call. That is the known issue `check-ends-its-panel` |
| Three tests of that limit | They were deleted with the strikes | They are back, with the new limits |
| A test of four failed calls | It could end with fewer | It demands four |
| A draining proxy's 503s | They were no longer tested, though the code stayed | Tested again |
| A kill before a held first token | The peer got 3 s, not 1 | Put back. It passes, by the phase of a timer |

These changes stand:

- A stream that is killed twice, with one busy replica left, now fails where it used to wait 24 s. Nothing tells it from a bad request, and the others come first. It is `two-kills-strand-request`.
- A relayed stream's results may stay for 32 s, not 10. Otherwise steps would run twice.
- The test of large state has another workload. The old one cost 19 to 106 ms on eight seeds, so its limit of 60 had been luck.

### Still weak after it

- `TestOverfilledFleetsKeepThePromise` has chosen seeds, and one of them has had 4.9 and 5.2 s. Of 120 seeds, six wait over 5 s. Making others give way at 3 or 2.5 s, in place of 4, left six and four, and answers took 16% and 35% longer.
- The rule for a binding that has no room, in `isStalled`, has lost its mutant, since no test needs it.
- A machine that loses packets is now found only by the kernel's count. No test has a network that hides that.

## The third check

Another model read every change to a test, judge or mutant since 992cefde, and ran the old forms of 15 scripts on the new code. Comparing the two lists of test names found a deletion that no author had listed.

| What had become weaker | How | What was done |
| --- | --- | --- |
| `TestAStageGoesHomeOnlyAfterAToken` | A new file of the same name was written over it | Put back. It passes |
| First tokens beside a starved majority | The limit of 1.5 s went from one seed to the median of five | That seed has its limit again. Its author saw up to 1.95 s on others |
| A late input before a resume | It was moved before the eviction, to catch its mutant | Both orders run |
| Random faults of members | After any two lost disks, members that did not serve were reset, which would hide a hang | A member must first name that command |

These changes stand:

- The checker counts a lost rebuild only as far as its owner was told. Of six faults planted in the owner's count of progress, the scripts about progress catch the same three as before. The checker itself still reports a told rebuild that counts twice.
- Positions that batch work had delivered before it lost its state do not count as redone. No rule of the checker changed with that.
- A client that is passed round no longer mislays tokens. The old form fails on 10 of 100 seeds at 992cefde too.
- A stage's lapsed lease excuses a redone step. It replaces a wider excuse, for every outage of the directory.

### Known issues that were said to have no fix

Each proof was right for its script. But three rows had covered more than their scripts did.

| Issue | Verdict |
| --- | --- |
| `slow-disk-delays-failover` | Open again. A standby of 25 MB stays on the disk of an idle peer with 31 MB, and its stream waits 5.7 s |
| `import-error-costs-rebuild` | Open again. With no disk, the chunks are let go though they would fit, and the stream waits 7.2 s |
| `kill-during-standbys-long-call` | Open again. With no disk, a stream waits 6.9 s beside an idle third replica |
| `kill-before-held-first-token` | No fix: the kill can always come sooner than a copy |
| `full-memory-drops-standby` | No fix: the survivor cannot hold both streams |
| `untold-progress-counts-twice` | No fix, but for failing a request that advances |

### A second copy in memory

It had mended the third of those, for streams under about a quarter of a stage. But beside one stream of 25 MB on three stages of 128 MB, a prompt of 45,000 was refused, which 992cefde accepts.

2eb312a5 told holders which copies were surplus, and left those out of admission. The prompt then got in, but ran with no standby, since the second copy had the only room for one. Every other count of memory would have needed the same exception. So a second copy again needs a disk.

### Bugs that it found

| Bug | What was done |
| --- | --- |
| A request that was resumed as batch work before its last token, or sent again so with its ticket, was billed wholly as batch work | The sum takes the highest tier that gave it a token |
| If the directory returned during a gateway's start, saved cordons and shares replaced the present ones until their next change | Saved ones count only if they are newer |
| A failed save of a gateway's view was not tried again until the view changed | It is tried every 2 s |
| A stage whose drain had timed out waited for batch work, which waited for a stream, which waited for that stage's successor. It was 1 of 6,000 seeds with tiers | It is `timed-out-drain-holds-successor`. Leaving sooner would run steps twice |

### Still weak after it

- No script about progress catches the other three planted faults. Two remove the rule that an heir's first message is no progress.
- The mutant "one export" is now caught by a panic, and not by a wrong token.
- A client that sends its ticket or first cursor again finds its own prompt cached, and the bill takes the larger count of cached tokens. This was read from the code, and not run.

## The changes since 605aeaa0

A reader who had written none of them read each. Only what the table calls run was run.

| Change | Verdict |
| --- | --- |
| A replay's bill, a check's fatal input, and a guest that a saved view lacks are plain tests now | As strict or stricter. Run on 605aeaa0, each fails |
| The timed-out drain beside batch work is a plain test now | Stricter: no generation may fail, and no step be redone |
| The lone gateway's test pauses the stages too | It stands. The old fault has its own test, which fails when run on 605aeaa0 |
| Two tests of guests gain a pause, and a cell of guests gains cases | The old cases and assertions remain |
| The promise `wipe` holds only new processes to a lease's wait | Narrower there, as the jury's rule allows. A wipe no longer excuses waits or refusals |
| A loss is not charged with a prompt's wait before it | Laxer, but it passes no record in which a loss added 5 s |
| The checker takes a holder's word for a failed call, compares logs from their last reuse, and joins overlapping cuts | Each is tied to a recorded event. A holder that wrongly recorded a failure would now be believed |
| Four excuses in `sim/excuses.go` | Laxer. They stay, for the reasons below |

With those four excuses switched off, CI's 23,500 seeds still pass, so they hide nothing there today. This is how much of a later fault they could hide:

| Excuse | Its condition holds for |
| --- | --- |
| Four losses at one stage | 453 of 103,539 clients |
| Copies of a poisonous request | 83 seeds |
| Two exits of an only replica | 2 clients |
| A last stage that halted before a resume | 1 of the 5,937 seeds that must redo no step |

The last one lifted the count for the whole run, and has since been removed. The adapted cases of [the last cases](last-cases.md) change no limit of a verdict. But two are scaled to four cores, and five add a step that makes their fault reachable or gives the operator's command, so those are not the original cases.

## The mutant "preemption at rest"

Its test failed after 20f6a137, so 8dd64927 also removes a stream's return to its kept results. **The test is as strict as before, and the checker did not go blind.** But that commit's reason, that kept results hid the fault, is wrong. The test had reached its limit of ten minutes inside the checker. This is seed 418:

| Removed | Generations | Steps redone | Verdict | Time |
| --- | --: | --: | --- | --: |
| The wait for rest, before 20f6a137 | 21 | 6 | A step ran twice | 0.1 s |
| Both, on 8dd64927 | 21 | 6 | A step ran twice | 0.1 s |
| Only the wait for rest | 25,937 | 2 | A step ran twice | 360 s |
| Only the return to kept results | 16 | 1 | Passes, as seeds 0 to 499 all do | |

So the second patch does not fail the test by itself. With only the first, seed 5 with tiers also shows a step run twice.

The checker is still slow for a stream of thousands of generations, since it compares each with every earlier one.

The mutant now runs in the mode `meddling`. There the first patch alone is caught at seed 1535, in 1.4 s, for a step that was under way at its preemption. The second alone passes that mode's share of 10,000 seeds, and has been removed.

## The fixes after 0e11e2bb

Someone who wrote none of them undid seven of the eight, and each one's test failed. The tests of guests in `status` were only run with their fix. No changed test or checker is laxer. Nearby cases were then scripted in the simulator, before and after:

| Fix | What was tried | Result |
| --- | --- | --- |
| A halt waits for a resume | A client resumes every 3 s | **The only replica was still there after two minutes,** where it had left in 0.3 s. Fixed: the tokens that a resume came with do not count |
| A completed request keeps its failures | Ten copies in turn, each with one to three kills behind its last token | **Up to seven were refused,** where none had been. Fixed: a completion clears the failures under other completions. It must tell the other gateways so, or they bring those back |
| A silent peer's earlier answer | One or three peers die, freeze, hang or drain as a sound stage joins | It gets work within 0.5 s, or 2 s as a guest. If its only peer computes wrongly, it waits until that has gone: 4.5 s for a freeze and 25 s for a hang, where it took 1 s |
| A front's silence | Either gateway or both pause for 60 to 900 ms, again and again | The same outcome as before, in all 18 scripts |
