# A heading of two words stopped a revocation

**Found by** a model tester.

**How it showed.** One edit removed a key and added the line `Production keys`. The removed key went on working.

**Cause.** Only a single word could be a heading, so the line was an error. Any error made a running gateway keep all its old keys. Removing the last key did the same.

**Fix.** A line affects only its own key. A running gateway takes the good lines and logs the bad. A listed key whose settings have a typing error keeps its old settings. A file with text but no key shuts everyone out. Only a missing or empty file keeps the old keys, since editors pass through those states.

**Test.** `TestNoOtherLineKeepsARemovedKeyAlive`.

**Cost.** Installing a wholly wrong file now shuts clients out until it is put right. Running requests finish.

**What was rejected.** Skipping more kinds of heading would have left every other bad line able to stop a revocation. Keeping any key that a bad line mentions would keep `// KEY` alive.
