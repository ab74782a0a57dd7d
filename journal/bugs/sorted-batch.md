# An engine that sorted its batch got wrong tokens

**Found by** a model tester of the clients and connectors.

**How it showed.** With no fault, 1 to 11 of 40 requests completed with wrong tokens, and others stalled. No rule forbade the sort, and `modeltest` passed the engine.

**Cause.** A stage gave the engine its own steps, and afterwards paired them with bindings by index. `model.Run` and the Python package trusted the batch likewise.

**Fix.** `model.Caller` lends the engine a numbered copy, and takes back only notes and blame. Python lends a copy of the list.

**Test.** `TestAnEngineMayRearrangeItsBatch`, `TestNotesAndBlameFollowARearrangedStep` in `model`, and `test_blame_follows_a_step_that_the_engine_has_moved`.

**Cost.** One more copy of each step's header. Not measured by itself. A `model.Step` literal must name its fields.

**What did not work.** The report suggested finding each step again by its `State`. But a state may be a value that cannot be compared, or be equal for all generations, as in this project's own tests.
