# What a resume waits for

## The problem

A resume gets no token until each stage that may have its newest results has answered or been given up. Each resume also had the stages that were given up judged anew. After a zone's loss those are dead, and the second verdict took up to 2 s: with quicker first verdicts alone, `zone-with-proxies` stayed at 2.3 s, and with the second ones deleted it fell to 0.8 s.

They were there for a reason. A stage that one gateway has given up may be back, and working for another gateway, seconds before its link to the first returns. With the second verdicts simply deleted, `TestAResumeJustAfterACutFromAStageRedoesNoStep` ran a step twice.

## Options

| Option | Result |
| --- | --- |
| Verdicts stand until the stage is heard | No wait, but steps run twice. It is kept as the mutant "a verdict needs fresh witnesses" |
| Judge anew, but only after some time | The wait comes back for whoever resumes after that time. It is the mutant "witnesses renew a verdict" |
| Witnesses watch every stage that was given up, all the time | Argued only. No resume would wait, but a lost zone would be dialled four times a second by every gateway, for as long as the directory is down |
| **Witnesses confirm a verdict while resumes need it** | Chosen |

A verdict answers the resumes that came before it. For later ones, one witness is asked about two stages of each silent machine, once for all that are waiting. If it reaches either, or cannot be asked, those stages are judged anew as before. In the simulator that costs a resume about 0.1 s. [Late answers count too](streams-before-copies.md).

**The first version was wrong.** It let a verdict stand for three permits, since a finding of witnesses is good for that long for running work, and renewed it ahead of time. No resume then waited at all. But running work is fenced by its permit, and another gateway's is not. A model tester's record had a stage come back, compute a prompt for one gateway, and be passed over by a resume at another, all within 100 ms. 3,000 seeds had not shown it. `TestAResumeFindsTheResultsOfAHolderThatHasJustReturned` does.

A verdict on a stage that witnesses did not miss still stands for 1.7 s if resumes had waited for it, as in ea9b975e. Otherwise dead links would keep every resume waiting.

On real processes, `zone-with-proxies` was run once, shortened to 52 s, with the first version of this change, the first of the quicker verdicts and the first version of [the proxy's quicker rule](noticing-a-silent-gateway.md). The zone's loss cost 786 ms, where ea9b975e had taken 1.9 and 2.3 s. The goal is 600.

## Which stages a stream may have used

A gateway that looks for one resume's state in another cell lists that cell's stages, and every other resume then waited for them too. Now a resume whose cursor and last gateway are of this cell waits only for this cell.

It still waits for the whole cell, and not only for the stages that its cursor names. [An earlier try](searches.md) at that ran steps twice. These are the cases, by argument:

| How the stream ended | Can its named stages show that it used no other? |
| --- | --- |
| Its gateway released it, or exited while their permits ran | Yes, if the client also says that this is its first try with the cursor. An unanswered try may have given them all up, and gone on elsewhere |
| Its gateway fell silent | No. It may have been cut off from just those stages, and have moved the stream. `TestAResumeWaitsForAnHeirOnAnIsland` does that |

A zone's loss is the second case, so it would gain nothing. The first would help drains and kills when some other stage of the cell is slow, and needs a new field in answers. It was not built.

## Counting answers

Each answer had all holders of its stage counted again, so a round of questions cost the square of the holders: 15.6 ms under the lock with 2,000 listed. The gateway now counts the holders that are furthest behind, and looks at all of them only when the last of those has answered.
