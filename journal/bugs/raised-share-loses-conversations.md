# Raising a share took conversations away

**How it showed.** A model tester went from `NEW=20%` to `NEW=50% OLD=50%`, and all of NEW's conversations went back to OLD. Another raised one of two canaries, and the other lost all of its own.

**Cause.** Proxies laid the ranges end to end, so each depended on the shares before it.

**Fix.** `baton share` stores each version's ranges, and changes only as much as the share did. The pulse carries them. Shares that were stored with none start from the old layout, so an upgrade moves nothing.

**Options.** Weighted rendezvous hashing needs no state, and was rejected on paper: when two shares rise by different factors, one still loses conversations to the other.

**Test.** `TestAVersionLosesPointsOnlyIfItsShareFalls`, and `TestAConversationGoesToTheVersionThatHasItsRange`.

**Cost.** A new field in the controls and the pulse. A version with over 128 ranges has its model laid out afresh. A proxy's own `--share` flags have no memory, and are still laid end to end.
