# A stream that waits after a loss keeps its place in line

**The problem.** A change to how juries are seated shifted the simulator's timing, and seeds 129 and 130 of `overfilled` then waited 5.2 and 6.8 s. Both had been under 5 s. The change had nothing to do with memory: the seeds had moved onto the known issue `preempted-stream-waits`. Their traces showed two rules that were missing.

| Seed | What happened | The rule |
| --- | --- | --- |
| 129 | A stream that had waited 1.1 s for its replacement was preempted, and went to the back of the line. It had gained tokens since its last preemption, and that was all that counted | Its place is the time of its last progress, and not of its preemption |
| 130 | A stream had waited 3.3 s for memory at its first stage. Just as it got that, its second stage gave its memory to a younger one that had waited 1 s | A younger stream displaces an older one only if it has waited longer |

Each row adds one rule. The runs are the 100 seeds of each range that lose a stage. The second range did not guide the work.

| Change | Seeds 0 to 199: over 5 s; the worst | Seeds 5000 to 5199 |
| --- | --- | --- |
| None | 9; 6.8 s | 6; 10.1 s |
| The first rule | 8; 6.8 s | Not run |
| Both | 7; 5.4 s | 6; 10.1 s |

So the rules mend those two histories, and **gain nothing that the fresh seeds can show.** The mean of the worst waits stayed at 3.3 s. They are kept since each is one expression, and adds no threshold. The issue stays open: where three streams share the room of one, a round of turns takes nearly 5 s.

**The wrong guess** was that the first rule would mend both. In seed 130, loading a standby counts as progress.

**Not taken:** excusing the two seeds in their test. The known issue's test has new seeds, since its old ones no longer showed it. It needs only one of them to be late, and has five so that a shift of timing does not hide the bug.
