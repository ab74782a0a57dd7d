# `modeltest` passed engines that answer wrongly under load, or after reuse

**Found by** a model tester of the clients and connectors.

**How it showed.** An engine that took every position from its batch's first step passed, and then answered 9 or 10 of 10 concurrent requests wrongly. One that marked the reply's positions in its state passed, and changed its answer when a turn was reused.

**Cause.** All steps of a test's batch had one position, count and prompt length. No state was exported under one prompt length and imported under another.

**Fix.** Two more schedules do those things. The rule about `PromptLength` is now among the rules for models.

**Test.** `TestEachFlawIsNamed` and `TestStateMayNotDependOnWhereTheReplyBegins` in `model/modeltest`.

**Cost.** Two more runs of each stage in `modeltest`.
