# After a cut between members, Raft stayed dead for as long again

**Found by** a model tester.

**How it showed.** One of three members was cut off for 58 s. `baton status` then showed all three, but when another was killed there was no quorum for 44 s, and every stream failed. After a cut of 27 s between all three, the quorum took 28 s to return.

**Cause.** Raft's streams kept their connections, which TCP tried ever more seldom. etcd means to give them a read timeout, but sets it where `net/http` does not look. Surveys make new connections, and so saw nothing wrong.

**Fix.** Members dial each other as clients dial them. Such a connection ends once the other kernel has been silent for about 3 s, and Raft makes a new one.

**Test.** `TestRaftLeavesConnectionsThatACutHasSilenced`. After real cuts of 8, 16 and 27 s, all three members now served within 1.1 s.

**Cost.** A keep-alive packet every 2 s on an idle connection. Two more of etcd's fields are reached by reflection. Streams that a member of the last release reads still have the fault.
