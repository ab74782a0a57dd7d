# A live share reshuffled a version with a configured share

**Found by** a model tester.

**How it showed.** With a proxy's `--share B=20%`, `baton share C=1%` moved 47 of B's 55 chats away.

**Cause.** Once any version had [stored ranges](raised-share-loses-conversations.md), the other conversations were hashed again.

**Fix.** A configured share keeps its points, except for those in a stored range. It makes up for them from the rest.

**Test.** `TestALiveShareTakesOnlyItsOwnFromAConfiguredOne`, which failed without the fix.

**Cost.** `baton share` knows of no proxy's flags, so its range can still lie in theirs. The conversations in it then move, as they did in the last release. That is part of `raised-share-takes-remainder`: `TestKnownALiveShareTakesConversationsFromAConfiguredOne`.
