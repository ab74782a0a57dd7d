# A gateway deleted other people's files in its history folder

**Found by** a model tester (report "operator").

**How it showed.** With `--history` in a folder that also held `v1-train-00000.jsonl.gz` or `live-v1-demo.mp4`, a month old, those were gone within 200 ms of the start, with no log line.

**Cause.** The traces' pruner took any `vN-WORD-WORD.jsonl.gz` or `.ids` for its own, and the live page's any name that began with `live-v1-`.

**Fix.** Each removes only names that it could have written, matched in full. Files of another version of the format are reported by a lookup, and never removed.

**Test.** `TestOnlyTheStoresOwnFilesAreRemoved` and `TestOnlyTheChroniclesOwnFilesExpire`.

**Cost.** After going back from a later format, its files must be removed by hand.

**What did not work.** The report proposed a bucket of a minute or `stray`, and a writer of eight letters. A stray's writer also carries its hour, so those files would never have expired.
