# With large logs, the loss of a replica just after a drain cost a whole rebuild

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** Both stages had standbys, and the stream waited 12 s.

**Cause.** A standby tells its source its length only when it accepts positions. After a handover it often lacked none, so the heir said nothing to the stage before. That took it to have no standby, and let its own get ahead. One output that no survivor had was then computed from the first position.

**Fix.** A copy's subscription says how much the standby has.

**Test.** `TestStandbysStayInStepAfterADrain`. It drains at 16 moments, since 7 of them show it.
