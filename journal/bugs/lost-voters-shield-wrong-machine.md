# Absent stages kept an outvoted machine serving

**Found by** a model tester, with real processes.

**How it showed.** A machine lost exams two to one and went on serving: for a minute if two others had been killed, and for ever if two listed stages had never been reached. 8 of 21 answers were wrong.

**Cause.** An exam that the unheard could turn round was thrown away, and the dead and the never reached counted as unheard.

**Fix.** A conviction may wait, but the disputed machine does not serve meanwhile.

- A majority waits for no voter that has exited. No vote waits for a stage that is out of reach and has never told its standing.
- Otherwise the exam stays open. Those that are behind get no work until it is settled, and their streams fail. In a tie, neither side gets work.

**Tests.** `internal/verify/sim/absences_test.go`.

**Cost.** A tie refuses requests while its third voter is away: for a minute if that was killed, and for as long as it is cut off with its lease. Each gateway suspends on its own checks, so a rare fault takes longer to stop at all of them.

**Options,** rejected by reasoning. Convicting at once lets a wrong pair shut out a sound machine during a pause. Lifting the suspension at the next pass clears a fault that shows only on some inputs. Suspending the majority too makes one wrong machine an outage.

**Later.** Two machines with one fault could still outvote a sound one, so [the whole stage now waits](wrong-pair-outvotes-one.md).
