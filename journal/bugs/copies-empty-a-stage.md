# Copies of a bad stream each had their own count

**Found by** [a run with real processes](../last-checks.md).

**How it showed.** Two copies of a request made the engine exit at their 19th token, and ended all six replicas.

**Cause.** After the first token, failures were filed under the request's seed. Copies have other seeds, even if they give the same tokens.

**Fix.** A failure is held against the tokens that met it. A stream that fails where another with its prompt has, at the same length and last tokens, joins that one's record and its isolation.

**Test.** `TestCopiesWithTheSameBadTokenShareOneCount`: three copies end at most 8 of 12 processes, and not all.

**Wrong guess.** Sharing the record alone left 10. Only announced calls count, and each copy still had two unannounced tries.

**Copies of a prompt.** Three that started a moment apart ended five processes in 8 of 600 simulated runs. A copy that had only waited in line was taken for a retry that had sat out its pause, and got a try of its own. And one that arrived late started beside another's rebuild. Now a copy answers for its prompt's record from the start, and after two losses waits for the copy that runs. None of 2,400 runs ends a fifth (`TestACopyThatHasMetNoFailureSharesTheCount`). The cost is that four kills which end a prompt also end its copies that need a holder just then.

**What is left.** Each copy that is already running ends one process before it is known for one. That is `copies-end-a-fifth`. Sending all copies to one holder would bound it, but would make every popular prompt queue there.
