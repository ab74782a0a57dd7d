# A replayed TLS hello shut new connections out of the directory

**Found by** a model tester.

**How it showed.** A process with no key listened at a dead member's port, and got a node's hello. It sent that to the other members over many connections. `status` then said "no quorum", and a new stage got no name.

**Cause.** A hello carries a pass, which is constant and travels in the clear. A connection that showed it never had to make way, so it kept its descriptor for 30 s.

**Fix.** A pass keeps a place only while the hello waits for the member. Once that has answered, the connection is a stranger again until its handshake ends.

**Test.** `TestStrangersTakeNoDescriptorThatAMemberNeeds`, with a node's hello.

**Cost.** When a port is full, a node has 100 ms or more to finish its handshake.

**What lost, by argument.** Treating it as a stranger throughout would have a crowd of over 4,096 real nodes push each other out of the line. Remembering hellos does nothing, since the pass can be put into a new one.

**What is left.** A replayed pass still gets its handshake ahead of other strangers', and so can cost a member CPU.
