# A resume did without a guest that had its results

This is also `cell-of-guests-redoes-step`.

**Found by** a model tester, and the simulator.

**How it showed.** One gateway lacked the directory, and a restarted stage served it as a guest. Of 30 resumes at another gateway, 8 or 9 ran a step again. So did a resume from a cell that had wholly restarted with no directory.

**Cause.** A gateway took word of a guest only while its own directory was late. And if nobody told it of a holder, it took that for gone.

**Fix.** Unknown is not gone. A search asks every guest that it is told of. While the directory is late, it also waits for invitations to find a holder that a signed cursor names.

**Tests.** `TestAResumeAsksTheGuestOfAnotherGateway` and `TestAResumeFindsTheGuestsOfAnotherCell`.

**Cost.** With no directory, a resume waits 3 s for a dead guest of which its gateway never heard.
