# An idle peer that had paused went unused for 30 s

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** An idle stage paused for 0.7 s. For the next 30 s it got no standby, so long streams ran exposed beside a healthy peer.

**Cause.** Its report on waking said that its lease was running out. An idle stage sends no further report, and the gateway asked only every 30 s.

**Fix.** A holder that was last seen losing its lease is polled as often as one that was last seen stuck.

**Test.** `TestAnIdlePeerThatPausedTakesStandbysAgain`.

**Cost.** Two polls a second for each such holder, within the budget of polls.
