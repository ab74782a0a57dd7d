# A rebuild put off the 30 s limit

**Found by** the simulator, as seed 1019921.

**How it showed.** A prompt lost two stages, and went 48 s with no progress and no ending.

**Cause.** An early stage's positions count as progress if all later stages have them already, which is meant for stored prompts. A later stage's heir was taken to have all that lay below its resume point. So a slow rebuild of positions that had passed every stage long before counted too.

**Fix.** They count only if some stage has found them stored.

**Test.** `TestARebuildIsNoProgress`.

**Cost.** Such a prompt now fails as `stalled` if its rebuild takes over 30 s, as it does after the loss of one stage.

**A second shape** came as seed 83015777. Computing what a lost binding had found stored counts once. But a first heir's mark rose only with news of those very positions, so a second heir's rebuild counted again. The mark now also rises with news of later ones, and with what an heir of the last stage has delivered (`TestASecondRebuildOfAStoredPromptIsNoProgress`).

**A third shape** came as seed 97022381. Only the first stage had a prompt stored, and the second's report was held up for 7 s. It then counted, since the last stage had those positions, though only from that very binding. What an earlier stage has stored no longer makes a stage's reports count (`TestLateNewsOfPositionsThatHavePassedIsNoProgress`).

**A fourth shape** came as seed 19937. It was the second, at a stage before the last. The mark now rises with what was delivered at every stage, unless a later one began with those positions. The same test now also runs with two stages.

**One shape has no fix.** An owner never learns how far a lost binding got after its last message. If its heir needs long for those positions, they count again, and the ending comes late. Seed 81004277 once showed 35 s, on a network that never healed, and `TestARebuildOfWhatALostHeirNeverToldOfIsProgress` has 45 s.

To the owner, an heir that was quick and one that had computed nothing look the same once they are cut off. So it must either let the second heir go on, or fail a prompt that advances through new positions. It does the first. More frequent reports would narrow the gap after a kill, and not after a cut.

So no gateway can end the one request within 30 s and complete the other. The record now has what the owner was told, and the checker goes by that for a binding that was lost before the end of its rebuild.
