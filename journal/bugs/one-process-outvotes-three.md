# One wrong process outvoted three sound ones

**Found by** a model tester, with real processes.

**How it showed.** Two machines ran two replicas each, and the oldest process began to miscompute one token. Both processes of the other machine were shut out, and 11 of 20 answers were wrong. If all of a stage's replicas shared a machine, such a process was not found.

**Cause.** A panel had one process of each machine. The wrong one never met its neighbour, and won each tie by age.

**Fix.** Every process is compared. Neighbours take the seats that further machines leave, and a close vote calls in more until none could change it. A machine whose processes differ has a vote on each side. A pass is counted by the same poll, or three processes of one machine would have passed each other against two machines.

**Test.** `TestAWrongProcessIsOutvotedByItsNeighbours`.

**Cost.** Panels are larger in a fleet of under five machines. Each answer puts off that stage's own check, and its ration is as before.

**Options.** Filling the panel alone is too little. With ten processes on the other machine, the seats may all go there, and the tie stays.
