# A version at 0% answered chats and counted tokens

**How it showed.** A model tester restarted a proxy 15 times under load, and up to 22 chats went to the version at 0%. With another template there, 20 of 40 token counts were wrong.

**Cause.** A new proxy chose before any pulse had named a version. A count had no conversation, and such requests ignored all shares.

**Fix.** A new pool holds requests until its names are looked up, and each gateway has answered, failed or been silent for 350 ms. An address that joins later comes after those that have been heard. A count gets its completion's conversation, so the two agree at any share. A share of 0 applies to every request, also the Go client's.

Counting a plain prompt must not use up its earlier turn's entry, so it only looks at the table.

**Tests.** `TestAVersionAtNothingGetsNoRequestOfANewPool` and `TestACountGoesWhereItsCompletionWill`.

**Cost.** The first request of a pool with several gateways waits a round trip, or 350 ms if one hangs.
