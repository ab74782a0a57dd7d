# A stage that woke from a pause started steps that its heirs had run

**Found by** a model tester.

**How it showed.** A stage paused for 3 s inside `State.Close`. On waking it started 3 to 7 steps that its heirs had run 2.8 s before. A slow `NewState` did the same. The tokens stayed right.

**Cause.** Permits were checked when a job was filled. The job then closed states, ran a canary and made new states before its steps.

**Fix.** Nothing that can be slow comes between a permit's check and its step. `Job.Prepare` makes every other call of the engine. `Holder.Begin` then checks the lease, the permit and the binding again, takes out the steps that have lost one, and records the rest as started. A job that had to flush messages first goes the same way.

**Test.** `TestNoStepStartsIfItsPermitEndsInAnEarlierCall`. The simulator runs a job's calls at one instant, so it cannot pause between them.

**Cost.** One more taking of the node's lock, for a job that has more than steps. Not timed.

**Options that were only reasoned.** Closing states after the steps would leave `NewState` and the canary in the gap, and would use memory that had been counted as free. Comparing a deadline inside `Run` would refuse steps whose permit had been renewed meanwhile, so an engine with a slow `NewState` would waste a job for each request. The record would also have named steps that never started.

**What is left.** A process can still pause in the microseconds between the check and the engine's first instruction. That is a step in flight at a paused stage.
