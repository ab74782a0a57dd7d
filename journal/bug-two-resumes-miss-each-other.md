# Two resumes from one cursor can compute the same steps

**Open.** It is the known issue `two-resumes-miss-each-other`.

**Found by** a model tester, as a lead, and the simulator, as seed 1449 of its mode `forks`.

**How it shows.** Each answer is right.

1. A stage is lost with its state, and two resumes reach two gateways within about one message's time. Each starts that stage on another holder. With one stage both run to the end. With more, one is cut after its first call.
2. A resume cannot reach the cursor's holder, and goes on elsewhere. The client misses its tokens too, and a second resume takes the old state, which its first stream had left in good order.

**Cause.** Streams are ordered by their gateways' clocks, which a stage knows only within a round trip (1). A holder that is sure of its own stream spares a resume the search, and knows of no resume that never came (2).

**Test.** `TestKnownTwoResumesAtOnceBothRun`.

**Why it is open.** No fix was built. A fixed order for streams that cannot be told apart would also refuse a lone resume from a gateway whose clock a stage knows poorly, as after a cut. The second shape needs every resume to search.
