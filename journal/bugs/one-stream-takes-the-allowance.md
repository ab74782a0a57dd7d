# One stream could have 20 s of work with no copy

**Found by** two model testers (`record` and `engines`).

**How it showed.** With large state and 11 replicas, a lone long stream never got a standby, and a kill cost 8 to 10 s. With the Llama engine, killing the last stage cost 10 to 12 s.

**Cause.** The allowance was 2 s for each peer, as if ten peers could share one rebuild. And a position was priced by prompts, which sample nothing, though a rebuild samples the whole reply again.

**Fix.** One generation's allowance is at most 2 s. At the last stage a position is priced by the latest calls, if that is more.

**Test.** `TestOneGenerationsAllowanceFitsThePromise`.

**Cost.** More standbys where copies are dear, and at the last stage of an engine with slow calls.
