# A few slow seconds stopped a machine's checks for minutes

**Found by** a model tester, with real processes.

**How it showed.** One machine of three had calls of 1 s for 8 s. It was quick again for 15 s, and then went wrong. 45 s later it still served, and a third of the answers were wrong.

**Cause.** A stage waited 100 times as long as each probe had taken, to keep checks to 1% of its time. It also refused its peers' exams meanwhile. Two slow probes made a debt of minutes.

**Fix.** A probe is charged for what it costs that engine when well: at most twice the quickest that it has shown. A debt from a slower time is dropped when a probe or a request's call shows that it is quicker.

**Tests.** `TestASlowSpellPutsNoCheckOff` and `TestASlowStartPutsNoCheckOff`.

**Cost.** An engine that has turned slow is checked as often as before, so checks then take more than 1% of its time.

**Options.** None of these was built. Dropping the debt after a quick probe cannot work alone, since no probe runs. Dropping it after a quick step misses an idle stage, and a slow one has just lost its work. A flat limit on the wait would take far over 1% of an engine that is always slow.
