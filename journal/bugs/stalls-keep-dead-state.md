# A stage that often stalled never freed a dead gateway's state

**Found by** a model developer, from the code, after the referee's promise `freed` had broken once.

**How it showed.** A simulated stage paused for 250 ms every 2 s. Ten seconds after its gateway had died, it still had the state.

**Cause.** Time in which a stage was frozen must not count against an owner. Any gap in its ticks of over 160 ms started the count again from nothing.

**Fix.** The count goes on, and a gap adds 200 ms at most.

**Test.** `TestAStageThatOftenStallsStillFreesADeadGatewaysState`.

**Cost.** None measured. Whether this is what the referee saw is not known.
