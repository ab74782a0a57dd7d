# A resume point left out the next stage's second copy

**Found by** seed 1187 of `cells` at ed09995, in which a gateway also meddles.

**How it showed.** Two neighbouring stages were lost in a prefill. The later one's heir had 33 positions, and its other copy 48. That copy then took over. The earlier stage's heir ran positions 33 to 47 as steps, though their results had survived.

**Cause.** A resume point went by the next stage's current binding alone, from the time when a stage had only one copy.

**Fix.** It also goes by the furthest copy that the next stage had at a takeover. The heir needs the state of those positions in any case, so this saves no work. They are now a rebuild.

**Test.** `TestACopyThatIsAheadOfItsHeirCountsAsAReader`. Two earlier scripts did not show it, since the policy chose the further copy by itself.
