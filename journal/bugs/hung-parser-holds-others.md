# A reply that hung a parser held up other requests (partly open)

**Found by** a model tester, as a lead. It was reproduced in a test of the package, and not on real processes.

**How it showed.** Other replies with parsers waited 10 s, until the engine was given up. The reply was then tried at the engine for prompts, where they had just gone, and they waited 10 s more. So did every prompt.

**Cause.** A call in the parsers' line waited for the one before it, however long that took. And a suspect prompt is tried at the copy for long prompts, but a suspect reply was not.

**Fix.** Once a call has lasted the 2 s that a parser waits for a lost engine, the line turns the others away, and they go where they would after a loss. A reply that has hung an engine is tried at the copy for long prompts.

**Test.** `TestAReplyThatHangsEveryEngineHoldsUpNoOther` failed with a wait of 10.05 s.

**Cost.** After a call of over 2 s that does return, each other parser has replayed its reply twice, once at each engine. The hung reply may wait for the copy to start, and long prompts wait for its second hang. With an engine that starts slowly, an innocent reply in a call that hung once waited 20 s, not 10.

**Not chosen.** Giving a parser's call 2 s in place of 10 would end engines that are merely slow. After a crash the reply stays with the engine that runs, since an innocent one would otherwise wait for a start.

**Still open,** as `hung-parser-holds-replies`. A second bad reply hangs the engine that the others fled to, and so does a first one while the parsers have no engine of their own. Each further hang needs one more copy of the engine.
