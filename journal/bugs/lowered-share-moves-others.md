# Lowering a share moved conversations between other versions (partly open)

**Found by** a model tester, who was checking [the stored ranges](raised-share-loses-conversations.md).

**How it showed.** Three versions went from 30, 40 and 10% to 0, 40 and 20%. The second grew from 90 to 124 of 200 conversations, and yet lost 8 of its own.

**Cause.** If every version has a share, what they leave is divided in proportion. That remainder was still laid end to end, so each change shifted the ranges behind it.

**Fix.** The remainder goes by weighted rendezvous hashing. A conversation then moves only from a share that falls, or to one that rises.

**Test.** `TestSharesUnderTheWholeMoveOnlyWhatAChangeNeeds`.

**Cost.** With such shares, conversations in the remainder are dealt again once, at the upgrade.

**Still open,** as `raised-share-takes-remainder`. The tester's own change also raises the third version, which takes some of the second's remainder. A rise alone must do so, since every request goes somewhere. Beside a larger fall it need not. That would take a second stored layout for each set of versions that may be running, and was not built.
