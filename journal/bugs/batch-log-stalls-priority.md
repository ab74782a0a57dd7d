# A priority request waited for the log of batch work until it failed

**Found by** a model tester of the core, on real processes.

**How it showed.** A lone replica's last stage restarted near the end of a long batch prompt. A long priority prompt was then accepted, never begun, and failed as `stalled`.

**Cause.** The batch prompt's outputs filled the first stage. An eviction freed only those that the present reader had been sent, and that reader had begun again from 0. Admission took all memory of batch work for free, also the outputs that no stage had read. To free those would run their steps twice.

**Fix.** Each credit says how much its reader has accepted, and an eviction frees all that any reader has had. A stage reports the outputs that batch work has yet to send as memory that cannot make way.

**Test.** `TestAPriorityPromptWaitsForNoLogOfBatchWork`.

**Cost.** A higher tier's request gets 429 if it does not fit beside those outputs. The case's does not, and is refused. With no kill it begins in 0.3 s, as before.

**Not built.** Keeping batch work from running ahead of its reader would spare those refusals. But handovers and preemptions wait for a stage to compute what it has accepted, and would then wait for a dead reader.
