# Cursors name their cells

**Problem.** A resume must ask every stage to which its last gateway may have moved the stream. It guessed those from the gateway's record, and from the cells of the holders that its cursor names. That failed in three ways.

1. After a new deal, a named holder in another cell [counted as left over](a-cold-start-under-load.md#the-rules), and the rest of its cell was not asked. If the gateway was borrowing there, a step ran twice. ea9b975e had asked.
2. A stream's first move to a borrowed cell was never found, at ea9b975e either.
3. A gateway that had not published its cell, as a guest cannot, made the resuming one list the whole fleet.

**The rule.** A gateway says which cells it uses: the deal, its own cell, and how many of the next it borrows from. That is in its record, and in every cursor of a divided fleet, for 8 bytes. A resume goes by both. The cursor needs no directory, and the record covers a stream whose client got no token after the borrowing began.

The deal's list of recent gateways and their cells is deleted, since cursors now say that. A borrowed cell counts only once one of its stages has answered, or a gateway with a dead view would send resumes everywhere. An unsigned cursor can name one borrowed cell at most.

| Way, all argued | Why not |
| --- | --- |
| Always ask the whole cell of a named holder | That was the collapse of a cold start |
| Ask it only when the state is not where the cursor says | A holder that only its gateway has lost still has older state |
| Ask the other cell's gateways to look | A message to each cell and a wait for each resume, just when gateways are late |
| Borrow only once the record says so | A write in every such failover, and none with no directory |

**What is left.** A gateway that begins to borrow after a stream's last token, and ends before its record says so, is not followed there. That is half a second while it has the directory. ea9b975e found such a move only if the cursor happened to name another holder of that cell. A cursor from two deals ago, of a gateway with no record of the present deal, still lists the fleet.

**A wrong guess.** The first tests passed with the fix taken out. They allowed one repeated step, for the one in flight at the cut, and a transcript spares all steps but the one in flight at the gateway's end. They now count from the resume on.

## Holders pass the word on

That window is now nearly closed, through the nodes that a resume asks anyway. A gateway's permits say how far it borrows. When that rises, it tells every holder that has work of it, before it gives the borrowed one any. A holder keeps the figure with the stream's binding, and puts it in its answer. A resume that hears of more than its cursor and the record say lists those cells, and asks again. This needs no directory, costs a byte in each permit and answer, and delays no move.

The new test ran one step again without it.

| Way, all argued | Why not |
| --- | --- |
| Send the client a cursor with no token | A client that is cut off or has hung up does not get it |
| A holder names the stream's neighbours | That needs readers as well as sources, and a round of questions for each stage that has moved |
| A holder answers with the farthest reach of any gateway | One gateway's borrowing would make every resume in its cell dial the next |

**What is left.** The gateway must have lost every holder of the stream at once, standbys included, or its word must be lost on the way to all of them. ea9b975e found such a move only if the cursor named a holder in the very cell that was borrowed.
