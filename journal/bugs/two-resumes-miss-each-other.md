# Two resumes from one cursor computed the same steps

**Found by** a model tester, as a lead, and the simulator, as seed 1449 of its mode `forks`.

**How it showed.** Each answer was right.

1. A stage was lost with its state, and two resumes reached two gateways within about one message's time. Each started that stage on another holder. With one stage both ran to the end.
2. A resume could not reach the cursor's holders, and went on elsewhere. The client missed its tokens too, and a second resume took the old state. Both ran to the end, unless the first one's gateway heard the hang-up.

**Cause.** Streams were ordered only by their gateways' clocks, which a stage knows within a round trip (1). A holder that was sure of its own stream spared a resume the search, and knew of no resume that never came (2).

**Fix.** A search has a rank, like a ballot in Paxos. A holder refuses lower ranks, and a resume that meets a higher one asks again above it, so a lone resume is never refused. One that is older ends there. Every resume now asks all holders, along with its first try, and its first stage gets no input until they have answered.

**Tests.** `TestOfTwoResumesAtOnceOnlyOneRuns` and `TestAResumeLooksForAnEarlierOneThatWentElsewhere`.

**Cost.** Two small messages for each resume and holder. A resume waits for the slowest holder's answer, and up to two permits for one that has just fallen silent. One that is outranked takes a round trip more. A stage's memory of resumes grows from 8 to about 18 MB at most.

**What failed at first.** With ranks alone, the older of two resumes 1.4 ms apart raised its rank and cut the newer, which had already cut it (seed 7494). A search now gives way to a stream that is likely to be later, or whose cursor names it.

**What was not built.** A fixed order of streams would refuse a lone resume from a gateway whose clock is poorly known. Letting each holder go by clocks where it can, and by ranks otherwise, lets two holders disagree.

**What is left.** A resume still runs the steps of one whose holders it cannot reach. If two come at once, the earlier may win, or both be cut, and the client resumes.
