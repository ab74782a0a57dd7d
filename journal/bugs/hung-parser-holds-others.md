# A reply that hung a parser held up other requests twice

**Found by** a model tester, as a lead. It was reproduced in a test of the package, and not on real processes. The first wait is open, as `hung-parser-holds-replies`.

**How it showed.** Other replies with parsers waited 10 s, until the engine was given up. The reply was then tried at the engine for prompts, where they had just gone, and they waited 10 s more. So did every prompt.

**Cause.** A suspect prompt is tried at the copy for long prompts, but a suspect reply was not.

**Fix.** A reply that has hung an engine is tried there too.

**Test.** `TestAReplyThatHasHungAnEngineIsTriedApart`.

**Cost.** That reply may wait for the copy to start, and long prompts wait for its second hang. With an engine that starts slowly, an innocent reply in a call that hung once waited 20 s, not 10.

**Not chosen.** After a crash the reply stays with the engine that runs, since an innocent one would otherwise wait for a start.

**Tried, and taken back.** f01f76d3 let the other parsers leave an engine whose call had lasted 2 s, and the test passed. But each replays its whole reply where it goes, ahead of all prompts, and a long reply's replay is itself such a call. A model tester made one call take 2.5 s under six long chats. The parsers then swung between two engines for good: one chat had no token for 48 s, and every new prompt got 429. Letting them stay where they fled would end the swing, but one slow call would still replay every reply ahead of the prompts.
