# A reply that hung a parser held up other requests twice

**Found by** a model tester, as a lead. It was reproduced in a test of the package, and not on real processes. The first wait is open, as `hung-parser-holds-replies`.

**How it showed.** Other replies with parsers waited 10 s, until the engine was given up. The reply was then tried at the engine for prompts, where they had just gone, and they waited 10 s more. So did every prompt.

**Cause.** A suspect prompt is tried at the copy for long prompts, but a suspect reply was not.

**Fix.** A reply that has hung an engine is tried there too.

**Test.** `TestAReplyThatHasHungAnEngineIsTriedApart`.

**Cost.** That reply may wait for the copy to start, and long prompts wait for its second hang. With an engine that starts slowly, an innocent reply in a call that hung once waited 20 s, not 10.

**Not chosen.** After a crash the reply stays with the engine that runs, since an innocent one would otherwise wait for a start. The other parsers could leave an engine that is slow to answer. But each replays its whole reply where it goes, ahead of all prompts, so one long call would overload the next engine too. That was not tried.
