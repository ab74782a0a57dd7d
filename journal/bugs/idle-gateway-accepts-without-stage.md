# With no directory, an idle gateway accepted work for a stage that was gone

**Found by** a model tester.

**How it showed.** All replicas of a stage had been frozen for 8 s. A request got 200, and failed as `stalled` after 29 s.

**Cause.** Only the directory removed an idle stage, which was polled every 30 s.

**Fix.** While the directory is late, the gateway polls one replica of each stage twice a second, and all of them if that one stays silent.

**Test.** `TestAnIdleGatewayWithNoDirectoryRefusesWorkForAStageThatIsGone`.

**Cost.** Those polls, for idle stages only.

**Tried.** Polling all replicas as soon as one was late made a late gateway consult the others, and raised the juries' traffic. A poll alone also left a restarted machine unnoticed until a request came, so the gateway dials too.
