# A newcomer got work by outliving the peer that contradicted it

**Found by** a mutant that was no longer caught. Making its test wait two minutes more failed without the mutant too.

**How it showed.** A model gets no made-up input. A wrong stage joined its only peer, which died 50 ms into the check. A minute later all answers were wrong.

**Cause.** A peer's answer counted only while the peer might be alive. Nothing recorded that the newcomer had differed, so its next exam was unopposed. And a peer that was paused before its first check counted as having no objection.

**Fix.** A newcomer that differs from a peer's answer has lost, whether or not that peer still answers, and the input is [kept as a dispute](later-dispute-clears-loser.md). One is admitted uncompared only if every peer that may be alive has been heard.

**Tests.** `TestANewcomerDoesNotOutliveAPeerThatDiesInItsCheck`, `TestANewcomerDoesNotOutliveASilentPeer` and `TestAPeerThatIsPausedBeforeItsFirstCheckLetsNoWrongNewcomerIn`.

**Cost.** If the dead peer was the wrong one, it takes two sound machines to overturn its answer, as it does with first answers. `TestAPeerThatHasGoneKeepsNoNewcomerOut` had demanded the opposite. Its newcomer now starts after the peer has gone.

**Wrong guess.** The cause was first put down only to [giving an untried specimen to one engine at a time](specimen-crashes-stage-for-ever.md). That rule stays.

**What is left.** A peer that dies before it has given any answer leaves nothing to compare with.
