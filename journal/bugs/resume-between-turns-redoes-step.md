# A resume between two turns in memory ran a step again

**Found by** the simulator, as seed 120008422, once another fix had changed what that seed admits, and by a model tester.

**How it showed.** On stages with no disk, a stream's turn ended with a token that never reached its client. The client resumed before the next turn, and that position ran again at every stage. The tokens were the same.

**Cause.** The end of a turn freed everything, since the gateway had the token. A resume has only what its client has seen.

**Fix.** A resumable stream's turn ends as a completed stream does. Its state goes, and its results stay for 5 s.

**Test.** `TestAResumeBetweenTurnsRedoesNoStep`, and that seed.

**Cost.** Each such turn keeps 8 to 12 bytes for each position for 5 s, and a drain hands them to a peer or waits for them.

**What failed.** Ending it as a hang-up does also kept its chunks on a small disk, and other streams then waited 5.8 s.
