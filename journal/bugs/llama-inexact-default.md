# The Llama engine was inexact by default

**Found by** a model tester (report "known").

**How it showed.** Without `--exact` a rebuild was not compared, so a failover could change an answer.

**Cause.** Batching was the default, and a matrix product rounds differently for different numbers of rows.

**Fix.** Exact is the default. `--inexact` asks for batching by name, and any device but the CPU refuses to start without it. Logits that are not finite, which gave one token for ever, now fail their own generation.

**Test.** `test_modeltest_passes` with no flag in `python/llama/tests/test_served.py`, and the tests of the device and of the logits in `test_stages.py`.

**Cost.** The default is as slow as `--exact` was: [earlier measurements](../the-llama-engine.md#exactness) have six times for 16 generations' steps, and ten for a prompt. By default, unlike CPUs no longer serve together.
