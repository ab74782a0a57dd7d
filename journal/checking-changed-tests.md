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
