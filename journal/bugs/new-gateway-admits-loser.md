# A new gateway admitted a loser before it had heard its peers

Fixed in part. **Found by** a model tester, and listed with no test.

**How it showed.** A stage lost a vote on one input, and restarted while every gateway was down. It reached the new gateway 0.8 s before its peers did, and 4 of 20 answers were wrong.

**Cause.** Only the peers remembered the vote. The gateway took having heard of no dispute for there being none.

**Fix.** Nobody is admitted while a peer in reach has yet to tell its findings. If none has told any, an older one that the directory lists is waited for even out of reach, for a minute.

**Tests.** `TestANewGatewayHearsALosersPeersBeforeItAdmitsIt` and `TestAStageThatIsNeverReachedKeepsANewFleetOutOnlyForAMinute`.

**Cost.** A newcomer can wait up to 1 s for a peer that was just listed. If the oldest process of a stage in a new fleet is listed and cannot be reached, the others wait for a minute.

**Wrong guess.** That wait first applied with no directory too, where the dead stay listed, and again whenever the only admitted peer restarted. A model tester had requests refused for 59 s. The tests are `TestADeadPeerKeepsNoGuestOutWhileTheDirectoryIsDown` and `TestAPeerThatIsOutOfReachDelaysNoSuccessorOfOneThatWasHeard`.

**Options.**

| Option | Result |
| --- | --- |
| Waiting only for peers in reach | Built. With the peers cut off for 3 s, 9 of 20 answers were wrong |
| Saving rulings in the gateway's `--history` folder | Built. A saved vote shut out a whole new fleet |
| Waiting a minute for peers that left the directory unheard | Not built. Every stage would wait after a power loss |

**What is left.** If the peers have lost their leases too, or stay out of reach for over a minute, or for 1 s while the directory is down, the loser serves until its first check after one is heard. That is `loser-outlasts-its-witnesses`. The gateway sees the same when an operator has restarted everything to change the weights.
