# With a long lease, a wipe failed every stream

**Found by** a model tester (report "directory").

**How it showed.** With `--lease 30s`, all five running streams ended as `stalled`, 30 s after the members had lost their disks.

**Cause.** A wiped directory grants nothing for a lease, since it cannot know who still relies on one. Streams wait only 30 s.

**Fix.** A holder whose lease was still running when the new incarnation began knows that nobody else had its name. Once it releases the name, it may claim it in the quiet time. A node does that when its proofs have run out, and a proof now reaches 10 s at most.

**Tests.** `TestOnlyAHolderThatReleasesAWipedNameSkipsTheQuiet`, `TestALostLeaseIsReleasedOnceItsProofsHaveRunOut`, `TestAProofEndsLongBeforeALongLease`.

**Cost.** With a lease over 10 s, a frame that was 10 s on its way waits for a new proof.

**Not chosen.** Saying goodbye to every peer, as a node that leaves does, would be quicker if all answer. But one frozen peer would hold it up for the whole lease, and a gateway would take its own goodbye for its stages giving up their permits.

**What did not work.** The exemption first held only in the incarnation that the holder had seen, and a model tester made two members wipe in turn. It now also holds in any other, until the erased lease would have ended.

**What is left.** If the directory is down for longer than the lease and then wiped, no holder is sure of anything, and the quiet time is a whole lease. With 30 s, streams then fail (`late-wipe-costs-whole-lease`). No rule can tell that holder from one that was cut off, and whose name went to another just before the wipe: the members that knew are empty.
