# Callers without the key could end a member or pause all tokens

**Found by** a model tester (report "guards").

**How it showed.** Silent connections used up its descriptors, and etcd exited with no cause in the log. 18,000 TLS hellos that named no protocol stopped renewals for 10 s. The peer port was open to both.

**Cause.** The limit on connections ignored the descriptors, and a hello was believed when it looked like a holder's. The log was not flushed before etcd exited.

**Fix.** Both ports have a lobby: a limit below the descriptors, in which the oldest stranger makes way. A client shows a word derived from the key in its hello, and only with that does a holder skip the gate.

**Test.** `TestStrangersTakeNoDescriptorThatAMemberNeeds`, `TestOnlyAHolderWithThePassSkipsTheGate`.

**Cost.** Holders of the last release, and those whose certificate differs from the member's, wait for a spare thread when they connect.

**What did not work.** Gating every handshake alike would put a holder that has to change members behind thousands of strangers.
