# A machine that was wrong alone keeps a sound one out (open)

**How it shows.** A stage's only machine writes the book while it is wrong. A sound process that comes later contradicts the book, and is shut out.

**Why there is no fix.** All that a fleet can see is which machine gave which digest, and when. Each history of this bug has a twin with right and wrong exchanged:

| What is seen | The bug | Its twin |
| --- | --- | --- |
| A machine gives A, and leaves. Another gives B | A was wrong | B is wrong: `TestAWrongProcessDoesNotSucceedAStageThatWasDrained` |
| A machine gives A and then B. Its restart gives B | It has recovered | It has gone wrong: `TestAProcessThatSharesTheOnlySignersNewFaultStaysOut` |
| A machine gives A and then B. Another gives B | The first has recovered | Both share a new fault, as from a damaged file of weights: the same test |

A rule that admits B in the bug admits it in the twin. Refused requests rank below wrong answers, so B stays out until two machines give it at once, or an operator clears the book.

**What was tried.** When a machine gives two answers, every page that rests on it alone was erased, and not only the later ones. In the twin, its wrong restart
then gave 20 wrong answers of 20, and the sound machine that came next was shut out (`TestAStagesOnlyMachineIsComparedWithItsEarlierAnswers`). That change is the removal of
`p.Seed > seed` in `eraseAfter`. Counting the first machine's second answer beside another machine's was argued only. It ends the third row, and opens its twin.

**A second check of that argument.** The plainest rule that ends the bug lets the newer answer win a tie: exchange the two uses of `Junior` in `Answer.beats`. All four runs of the
known test then pass. But four tests of wrong answers fail, and one is `TestAWrongProcessDoesNotSucceedAStageThatHasCrashed` with one machine. That is `wrong-engine-takes-sound-name`, which
the book was also meant to end, and its scene is `tie-loser-stays-out` with right and wrong exchanged. So no rule that asks only the stage's machines can flip all six tests that the design review named.

What did change is the message. A stage that is kept out by one machine's word now says so, which is the operator's cue to add a machine or clear the book. A pool of nameless stages
counts a stage that is kept out as missing, so its next process settles the matter.

**What would end it** is a witness that is no machine of the stage: a book that ships with the weights, or another stage's machine that loads this slice once. Neither was built. A shipped book holds only for one kind of processor and one build of the libraries. A second slice can take more memory than a serving process has, and its machine may lack the weights.

**A third reading** looked for evidence that the twins do not share, and built nothing.

| Evidence | Why it does not decide |
| --- | --- |
| The engine's agreement with itself, across batches, chunks and an export | A damaged weight is wrong in the same way in all of them, and the known test's fault is of that kind |
| Writing each page twice, minutes apart | It stops a brief fault from writing pages. The known test's lasts as long as it likes, and a lone machine would go unchecked meanwhile |
| A digest of the weights and the build, beside each answer | It shows that two machines differ, and not which is right. If they are equal, the fault is in the hardware, of either |
| The neighbouring stages' books | Their inputs are made up, and owe nothing to this stage's outputs |

So `tie-loser-stays-out` and `brief-fault-bars-own-machine` have flipped only where the fault began after the pages were written. The rest of them can flip only if `wrong-engine-takes-sound-name` flips back, which gives wrong answers.

## Checks that never paused

A process that disputes a page first computes eight known ones, with no pause. An error did not count as one of the eight, so an engine that began to fail was checked for ever,
and its dispute was never told. An error now counts. Dropping the dispute instead would let a wrong engine serve on for as long as it also fails now and then.
`TestErrorsDoNotKeepADisputeOpen` and `TestErrorsDoNotSaveAnEngineThatHasGivenTwoAnswers` failed before.
