# `modeltest` passed an engine that exports no state

**Found by** a model tester (report "engines").

**How it showed.** An engine exported handles into its own table, and passed. A drain then changed an answer.

**Cause.** An external model loads each stage once, so the test imported into the engine that had exported.

**Fix.** States move to a second process or connection, and back. The test also spells every token id, since a panic there ended a gateway.

**Test.** `TestModeltestMovesStateToAnotherEngine` in `model/external`, and `TestEachFlawIsNamed`.

**Cost.** `modeltest` loads an external engine's weights twice.

## State that changes later

Another model tester's engine exported its latest state for every position, as a naive recurrent model would. It passed, and a prompt that shared 1,152 stored positions got a wrong answer. Every schedule had exported all that a state had, while a cluster also imports beginnings.

One schedule now runs on before it exports. The same tester's other wrong engines are caught too: state that depends on `tools` or a format without saying so, an inexact model that loses its penalties in an import, and a tokenizer or parser that differs between processes. The tests are in `model/modeltest/state_test.go`. An inexact model's sampled tokens still cannot be compared, since rounding can move them anywhere.
