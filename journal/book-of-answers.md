# A book of answers in place of votes

## The problem

[Checks](checks.md) gave a fresh input to five machines every 2 s, and any gateway counted the votes. That is a consensus protocol
with no log: the voters change, and the outcome lives only in processes that can all restart. Three rounds of fixes added
absentees, adjournments, a reference input, seniority and a quorum rule, and still left nine known issues. Three gave wrong answers.
Each gateway also recounted every stage's vote at every event of the directory.

A vote is needed only because the input is fresh. The right answer to a fixed input never changes, so it can be settled once.

## The design

Each model version has a book for each stage, of up to 256 pages. A page is a seed and the digest of its result.

- **A copy only grows, and any two can be joined** (`internal/book`). An answer carries the most machines that gave it at one time.
  Three make it final. Until then more machines replace it, and in a tie the answer that was there first stands.
- **A stage checks itself** against its copy, and sends nothing if it agrees with a final page.
- **Gateways sign for their stages,** since they know each one's machine, and which run at the same time. They decide who gets work.
- **Gateways store the book** in the directory and in their folders. Stages never touch the directory for it. In each second, about two
  gateways of a fleet may write, and only what the directory lacks.
- **The first page** is the answer that every stage already has in its record. The oldest stage in a gateway's view drafts the others,
  within the 1% of its time that checks get. It picks random seeds, computes each twice, and repeats an old page in between.
- **A page that has caught a process is marked,** and every newcomer must answer it. So a restart clears no lasting fault.
- **An operator clears a book** by starting a later edition, which replaces every copy of the earlier one.

## Options

These were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Each stage signs by compare-and-swap in the directory | 2,000 stages would read it at their start, and poll it for a clearing. A signature could not be made in an outage, or on a directory that keeps no books |
| Seeds 1 to 256 for every book | If one of them ends an engine, it ends every process of the stage at about the same time, after every restart. A random draft ends one process, once |
| Write the whole book during the warm-up | An engine whose probe takes 0.3 s would start 150 s later. With a time limit, a slow engine's book would have a handful of pages for good |
| Count every machine that has ever signed | Two faulty machines that were turned away on different days would together replace a sound machine's answer |
| Let wall clocks say which answer was first | A faulty newcomer whose clock is behind would win the tie |
| Keep fresh inputs too, and open a page when two machines differ | It finds a fault that spares all 256 pages, but it is the old vote again, with its ties and absentees |
| Let gateways run the checks, and keep no copy at the stages | Three messages for each check, for ever. A wipe and a restart of the gateways would lose the book |
