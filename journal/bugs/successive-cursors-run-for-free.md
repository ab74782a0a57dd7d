# Each cursor of a finished answer buys a run (open)

**Found by** a model tester.

**How it shows.** Sixty resumes of one answer, each from the next cursor, served 59,170 tokens for a bill of 1,000.

**Cause.** The ledger takes a token for new if no earlier resume had seen it, even if it was sent.

**Test.** `TestKnownEachCursorOfAFinishedAnswerBuysARun`.

**Options, none built.** Counting from the most tokens sent would bill an honest client twice: on a bad link, a whole answer can be written while little of it arrives. A fix should count the resumes that make a stage compute again.
