# A stage that had been moved could not restart in an outage

**Found by** a model tester.

**How it showed.** A stage that was started with `--replace` was killed while the directory was down. The same command never served.

**Cause.** With that flag, a stage refused every invitation.

**Fix.** It accepts one for its own name. The last holder was then at this very address, so nothing is left to move. Nothing else was tried.

**Test.** `TestAStageThatWasMovedRestartsInAnOutage`.

**Cost.** None.
