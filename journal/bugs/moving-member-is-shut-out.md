# One of two members that moved together was shut out

**Found by** CI: `TestAMemberThatStaysKnowsOfAMoveOnceTheMovedOnesServe` failed once. With 16 copies on five cores it failed in 3 of 112 runs.

**How it showed.** Two of three members moved with their folders. One served. The other said that too few members were up, though all were, until the test gave up after 20 s.

**Cause.** Each mover resumes in a revival of its own. The later one and the member that stayed elected a leader before the earlier one had connected. Both then refused it, since a process at an unknown address with an older term passes for one that [a move has left behind](move-wipes-small-directory.md). It could not learn their term, since the leader called its old address.

**Fix.** A moving member starts over when a running voter knows it at its old address, and has applied an entry of a later revival. It then does what it would have done had it started later: it joins a leader like a new member or, if the quorum needs it, resumes in a later term still.

**Test.** `TestAMovingMemberGetsInAfterTheOthersResumeWithoutIt` holds the first mover back, with and without a quorum of the others. Both cases fail without the fix. The first test then passed 112 of 112 runs.

**Cost.** One more start of etcd for the member that lost the race.

**Not chosen.** To let the older term in, or to have every member follow a mover's word for its address. Either would let two processes with one id be heard.

**What is left.** A member that moves again before its folder has noted the first move is known at neither address, so this rule does not cover it.
