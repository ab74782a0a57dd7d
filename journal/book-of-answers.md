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
- **The first page** is the answer that every stage already has in its record. Three stages in a gateway's view, on different machines
  if it can, draft the others and sign each other's, within the 1% of their time that checks get. A writer picks a random seed, computes
  it, repeats an old page, and computes it again.
- **A page that is not final convicts with care.** Both sides first repeat eight old pages, and peers that have yet to answer are waited
  for. Pages that only a convicted machine had signed are erased.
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

## What a book cannot do

- **A fault that spares all 256 pages is never found.** Fresh inputs found it in the end. A fault that shows on a share p of inputs
  escapes with probability (1 - p)^256: 0.0002% at one in 20, 8% at one in 100, and 77% at one in 1,000. By the same arithmetic the votes,
  at an input every 2 s, needed about 40 s, 200 s and 33 minutes for those on average.
- **While a page is not final, absent machines have no say on it.** If a fault spares every page that they have signed, a wrong pair
  beats one sound machine, and a wrong elder wins a tie. The votes stopped the stage there, which was `undecided-vote-stops-stage`. One
  cannot have both. Two tests played this in a fleet that was seconds old, and now let it write for a minute first.
- **A lone machine that is wrong from its start looks like a sound one whose successor is wrong.** The two histories are mirror images,
  so any rule that lets the sound successor in also lets the wrong one in. Right answers come first. So `tie-loser-stays-out` and
  `brief-fault-bars-own-machine` end where the fault began after the pages were written, and the rest is
  `lone-signer-bars-sound-machine`. That is a little wider than before: such a machine's later pages now bind other machines too.
  The remedy is one command, where it was a restart of every gateway.
- **An engine that takes no made-up input is not checked at all.** It was compared on users' prompts, which must not go into a
  directory. It now has to say so, with `Spec.RealInputOnly`.

## Time to find a fault

In the simulator, one of three machines gets a fault that shows on every input, or on one in 20. Each figure is the median and the 90th
percentile of 61 runs, in seconds. The book's were taken with checks at most 1 s apart, and 50 ms while writing. Those became 1.5 s and
100 ms afterwards, which slows the quick engines' rows by up to as much, and was not measured again.

| A position takes | Fleet's age | Votes, every input | Book | Votes, one in 20 | Book |
| --- | --- | --: | --: | --: | --: |
| 50 µs | 1 s | 1.0, 1.8 | 0.03, 0.09 | 27, 85 | 0.7, 2.6 |
| 50 µs | 20 min | 1.1, 1.8 | 0.5, 0.9 | 26, 83 | 14, 38 |
| 1 ms | 1 s | 0.9, 1.9 | 0.6, 0.9 | 27, 101 | 25, 86 |
| 1 ms | 20 min | 0.9, 1.8 | 0.5, 0.8 | 26, 72 | 11, 31 |
| 20 ms | 1 s | 19, 20 | 11, 11 | 342, 966 | 478, 1,525 |
| 20 ms | 30 s | 8, 17 | 11, 16 | 299, 794 | 290, 795 |
| 20 ms | 20 min | 12, 18 | 9, 26 | 381, 1,341 | 389, 906 |

A slow engine is no better off, and at times worse, during the two hours in which it writes. A new page costs three probes where a
fresh input cost one, and a draft does not check its own writer. With a fault on one input in three, at 20 minutes, the median was 62 s
against 24 s.

A book took 39 to 45 writes in fleets of 1, 3 and 48 machines, with 1, 2 and 12 gateways. After that there were none, and no messages.

## What went wrong

- **One writer was too slow.** A 20 ms engine found a rare fault two to three times later than the votes did. Three writers closed most
  of that. The eldest then needs its own rule to win a tie, since it no longer writes every page.
- **A rank for answers of discredited machines** could never be lifted from a sound page, so a wrong newcomer could have won it.
  Erasing the page is simpler: those that still run sign it again at once.
- **"The next known page" was twice not random.** A counter modulo a growing length stays on one page. A scan from a random place ends
  on the first page too often, and that is the one which a fault is sure to spare. A wrong machine lasted 7 s.
- **A newcomer was admitted on an empty book,** whose pages a peer brought a moment later. It now says how many pages it had.
- **A winner refused the check that was to expose it,** because the order overtook the page by which it had won.
- **A gateway waited for the books before it watched the directory,** and so could not start in an outage. Only the tests with real
  processes showed it. It now watches at once, and admits no newcomer until it has them.
- **1% of each engine is too much where stages share cores.** At first every stage verified every new page, 20 times a second, and
  worked through each gateway's copy of the same news. That was 12% of the host's CPU in a cold start of 1,024 stages. With three
  writers, and news taken once, 40 stages use 1.1 to 1.5 s of CPU in 4 s while they write. It was 3.8 s, and 1.3 s before the book.
  The large start was not measured again.
- **A clearing gave wrong answers.** A model tester had two machines shut out on a late page, beside a sound one. The command compared
  only first pages, so it cleared the book, and the pair won. It now clears only a stage whose processes are all shut out.

## A join in `peak`

With the votes it cost 105 to 145 ms. At d000ae20, on a quiet host of 32 cores, it cost 29 and 37 ms in two runs. Other changes since have a part in that.
A run of an earlier commit on a host that other work had filled gave 370 ms, with steps that took nearly twice the CPU.

## On the merged code

At 4e7b5080, all 26 black-box cases of wrong answers and lost data were right, in one run. The eight cases of the latest users' bugs were right there or at 0ee795ca. An engine whose state cannot be exported by position exits at its start, and says why.
