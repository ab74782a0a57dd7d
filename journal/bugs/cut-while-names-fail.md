# While host names did not resolve, a short cut ended the quorum

**Found by** a model tester, while checking the fix for [silenced connections](raft-stays-deaf-after-cut.md), which caused it.

**How it showed.** `--peers` had host names, and the name service was down. After a cut of 3 s between the members, there was no quorum until the names resolved again.

**Cause.** Raft's connections used to outlive such a cut. Now they end, and each new one needed a look-up.

**Fix.** If a look-up fails or times out, Raft dials the IP address at which it last reached that name.

**Test.** `TestRaftReachesAMemberWhoseNameNoLongerResolves`.

**Cost.** A name service that is silent adds 2 s to each new connection.

**Not chosen.** Doing the same for surveys and clients. With no key, they could not tell if the address had passed to another directory. So a member that restarts still needs the names.
