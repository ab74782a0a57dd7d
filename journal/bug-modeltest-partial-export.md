# `modeltest` passed an engine that exports no state

**Found by** a model tester (report "engines").

**How it showed.** An engine exported handles into its own table, and passed. A drain then changed an answer.

**Cause.** An external model loads each stage once, so the test imported into the engine that had exported.

**Fix.** States move to a second process or connection, and back. The test also spells every token id, since a panic there ended a gateway.

**Test.** `TestModeltestMovesStateToAnotherEngine` in `model/external`, and `TestEachFlawIsNamed`.

**Cost.** `modeltest` loads an external engine's weights twice.
