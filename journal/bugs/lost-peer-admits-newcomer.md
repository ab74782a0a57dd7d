# A newcomer whose only peer dies in its first check gets work unchecked

**Found by** a mutant that was no longer caught. Making its test wait two minutes more failed without the mutant too.

**How it shows.** A model gets no made-up input. A wrong stage joins its only peer, which dies 50 ms into the check. A minute later all answers are wrong.

**Cause.** By reading, [the fix for a specimen that crashed every replica](specimen-crashes-stage-for-ever.md) gives an untried specimen to one engine at a time. So the peer is never asked.

**Not fixed.** Giving that specimen to the peer first would settle the right answer, but risks the only serving replica. It was not tried.

**Test.** `TestKnownANewcomerWhoseOnlyPeerDiesInItsCheckGetsIn`. `TestAPeerIsAskedAlongWithANewcomer` now catches the mutant.
