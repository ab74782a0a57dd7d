# A resume of an inexact model failed as `diverged`

**Found by** a model tester, on real processes.

**How it showed.** The last stage was killed, and its heir sampled other tokens than the client had missed. A few tokens into the resume, it ended with `diverged`.

**Cause.** The first stage had followed the first tokens, and was given up when others came. That counted as a failed rebuild. Its standby had followed them too, which made two, and two end a generation. [The first tokens now stand](inexact-resume-redoes-steps.md), but not if a request has notes, and there it still failed.

**Fix.** A binding that was taken over and meets other inputs says `Forked`. That counts against neither the model nor the holder. It cannot go on for ever, since each uses up a binding of an earlier stream.

**Test.** `TestAResumeThatGoesAnotherWayDoesNotFail`.

**Cost.** None.
