# A few slow seconds stopped a machine's checks for minutes

**Found by** a model tester, with real processes.

**How it showed.** One machine of three had calls of 1 s for 8 s. It was quick again for 15 s, and then went wrong. 45 s later it still served, and a third of the answers were wrong.

A machine that was slow while it started, and then idle, was still unchecked after 45 s when that had been fixed. 8 of its first 24 answers were wrong.

**Cause.** A stage waited 100 times as long as each probe had taken, to keep checks to 1% of its time. It also refused its peers' exams meanwhile. Two slow probes made a debt of minutes. An idle engine made no call that could show it to be quick again.

**Fix.** A probe is charged for what it costs that engine when well: at most twice the quickest that it has shown. A debt from a slower time is dropped when a probe or a request's call shows that it is quicker. An engine that has had no call for 20 s gets one check, whatever it owes.

**Tests.** `TestASlowSpellPutsNoCheckOff`, `TestASlowStartPutsNoCheckOff` and `TestASlowStartPutsNoIdleMachinesCheckOff`.

**Cost.** An engine that has turned slow is checked as often as before, so checks then take more than 1% of its time. So they do on an idle engine whose check takes over 0.2 s.

**Tried.** Forgiving an idle engine its whole debt let a new burst of checks in each time. A wait of 10 s gave a lone engine's checks 1.6% of its time in `TestChecksCostTheSameInAnyFleet`, since it computes four probes for each.

**Options.** None of these was built. One short call could time an idle engine for less, but an engine that takes no made-up input has none to make. Dropping the debt after a quick probe cannot work alone, since no probe runs. Dropping it after a quick step misses an idle stage, and a slow one has just lost its work. A flat limit on the wait would take far over 1% of a busy engine that is always slow.
