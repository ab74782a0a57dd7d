# A resume adopted a standby that had another history

**Found by** a model tester, who got wrong answers with 200 from real processes.

**How it showed.** The model was inexact. A gateway lost its way to a replica, and the standbys made a few tokens that the client missed. The client resumed elsewhere, on the first replica, which sampled others. When that replica was later drained or killed, the stream went on from tokens that its client had never seen.

**Cause.** The resume took the old heirs for its standbys, and trusted them as far as its own tokens went. A copy was never compared with its source. The positions that it then copied came with the source's checksums, which hid the difference for good. That state was also stored under the names of the right history. So was that of a stage which a resume had taken from another stream, if the client left before the first token.

**Fix.** An adopted standby's cursor goes back to what the client has vouched for, as a running binding's does. Its source sends the checksum of its inputs before any copy, and a standby that differs is dropped. One that takes over before that reads its inputs again. The owner checks every first stage that subscribes. Nothing beyond the prompt is stored before it has been compared.

**Tests.** `TestAResumeGoesOnFromNoStandbyOfAnotherFork`, `TestNoForkIsStoredUnderTheNamesOfAnother`, and the simulator's mode `forks`. The simulator had missed this because a client lost at most one token, and because its model's state rested only on its last position, so that any copy mended it. Such a state now gives wrong tokens.

**Cost.** One message for each adopted standby, and a checksum of the history when the first stage moves. A resume that is left before its first token stores only its prompt.

**A wrong guess.** The first test left the adoption to the policy, and passed without the fix. The first one for the store looked only at tokens: a next turn that runs on such a chunk notices, and begins again.
