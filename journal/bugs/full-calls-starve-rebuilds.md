# Tokens that filled every call starved rebuilds and prompts

**Found by** the simulator, in a test for [another bug](queued-stream-leaves-no-standby.md).

**How it showed.** An engine had a fixed cost for each call, and a limit on its steps or positions. With more streams than fit one call, the streams of a killed peer got no token until others had ended, and accepted prompts failed as `stalled` with no fault.

**Cause.** Where a call has a fixed cost, tokens always went first, since other work can join their call. It cannot join one that is full.

**Fix.** That holds only while tokens leave a step and half of the positions free. Otherwise the engine is shared as it is where calls cost nothing: rebuilds take turns with tokens, and prompts that cannot join get a fifth of the time.

**Tests.** Those in `fullcalls_test.go`.

**Cost.** At such an engine, running streams slow down while it has rebuilds or prompts.
