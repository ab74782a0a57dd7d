# Each cursor of a finished answer bought a run

**Found by** a model tester.

**How it showed.** Sixty resumes of one answer, each from the next cursor, served 59,170 tokens for a bill of 1,000.

**Cause.** The ledger took a token for new if no earlier resume had seen it, even if it had been computed and sent.

**Fix.** The ledger also counts the tokens that stages compute for a completion's resumes. Once that is over four times the answer, the next resume is billed as a new request. Results that stages still hold cost nothing.

**Test.** `TestResumesFromEachCursorAreBilledOnlyIfStagesComputeThemAgain`, which failed without the fix. It replaces a test that wanted a second bill for ten resumes in quick succession. Stages answer those from their results, so one bill is right.

**Cost.** The ledger takes up to 18 MB for each count, and not 12. Like the other limits, this one is for each gateway, and forgets after two to four minutes.

**What was rejected.** Counting from the most tokens sent would bill an honest client twice: on a bad link, a whole answer can be written while little of it arrives.
