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
