# A stream that had moved often forgot a wrong machine

**Found by** a model tester, by reading, and then with real processes.

**How it showed.** A stream got wrong tokens from a machine, and was moved 30 times. A check then convicted that machine, but the stream completed.

**Cause.** A generation kept only its latest makers, 19 with one stage. A stage's state kept 16, so the stream's cached prefix outlived the conviction too.

**Fix.** Forgotten is not innocent. A generation names up to 512 makers, which is what a cursor always had room for. A list that overflows gets a mark that stands for any machine. Any conviction then ends that stream, and state with the mark is not cached. Results that a drain hands on now carry their makers too, which was found by reading and has no test.

**Tests.** `TestManyMovesHideNoWrongMachine` and `TestAStreamWithTooManyMakersAnswersForEveryConviction`.

**Cost.** A cursor grows by four bytes for each further holder, up to 2 KiB. A prefix that has passed through more than 16 stages is computed again.

**Options.** The mark alone, at the old limit, was not built. One conviction in a fleet's past would then fail every innocent stream that moves twenty times.
