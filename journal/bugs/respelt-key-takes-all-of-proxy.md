# Spaces after `Bearer` passed the proxy's limits for each key

**Found by** a model tester.

**How it showed.** With another spelling in each request, one key held all the proxy's memory for bodies. Other keys' large prompts got 429.

**Cause.** The proxy told keys apart by the raw header, while a gateway ignores case and spaces.

**Fix.** Both read a key with `bearer.Token`. A conversation's hash still covers the raw header, since it limits nothing, and changing it would move conversations at an upgrade.

**Test.** `TestEverySpellingOfAKeyHasOneShare`.

**Cost.** None.
