# A sidecar kept the weights of every stage that had connected

**Found by** a model tester (report "engines").

**How it showed.** With 230 MB of weights, five restarts of a stage took its sidecar from 486 to 1,623 MB.

**Cause.** A session is a cycle, and Python's full collection did not come.

**Fix.** The server collects when a connection ends. That also frees a model's own cycles, which clearing the session's fields would not.

**Test.** `test_a_model_is_freed_when_baton_hangs_up` in `python/tests`.

**Cost.** One collection for each connection that ends.
