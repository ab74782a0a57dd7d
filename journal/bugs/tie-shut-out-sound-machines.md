# A wrong machine won one tie after another

**Found by** checking a record of clients' requests, with real processes.

**How it showed.** Of three machines, the oldest began to compute wrongly, in a way that repeated itself and spared the first input. A sound one was frozen for 1.5 s. Both sound machines were shut out, and the wrong one gave every answer from then on. With two machines, the third that the guide says to start was shut out in the same way.

**Cause.** An exam seats only holders that can be reached, so the freeze made a tie, which went to the oldest. A convicted holder sat no more exams, so the next sound machine met the same tie.

**Fix.** A tie first asks the holders that are already out, and counts those that repeat their answers. If it is still a tie, nobody loses while an admitted machine has not voted, or one was lost in the last minute. The next exam then settles it.

**Tests.** Those in `internal/verify/sim/ties_test.go`.

**Cost.** If a loss leaves two machines and one has such a fault, both serve for up to a minute more. The loser of a tie stays out until it is restarted, even once it has helped to convict the other.
