# Standbys counted as ready while they waited to be loaded

**Found by** a model developer. `TestABurstOnAStoredPromptIsProtectedOrRefused` had passed only because it killed the holder with fewer streams.

**How it showed.** Sixteen requests came on a long prompt that both replicas had stored. A kill just after their first tokens cost 5.7 s.

**Cause.** The standbys had every position, but in the store, and their engine had been busy loading its own streams.

**Fix.** A holder reports the time that its standbys still need to load. A long prompt's first token waits until that is within 2.5 s, and the gauge counts such streams. The hold lasts at least until the stream's own holders have loaded the prompt, since only that shows what a load takes.

**Test.** `TestABurstOnAStoredPromptWaitsForItsStandbysToLoad`.

**Cost.** The first token on a stored prompt of over a second can take one more pass through the stages. In a burst it waits for the standbys' loads too.
