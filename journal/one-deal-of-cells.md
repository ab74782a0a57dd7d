# One deal of cells

[Each gateway dealt the fleet by itself.](dividing-into-cells.md) At full size that failed in four ways.

- A gateway with no name had no cell, so every stage looked short of replicas, and it borrowed one more cell every 20 ms. Once named it dialled them all. 80 of 84 gateways had over 1,990 links, where 200 do.
- Three gateways make one cell, so the first three dialled everything.
- Each new count of cells dealt everybody anew. In a zone's return, gateways believed in 8 to 11 cells.
- A gateway that started after a loss had other cells than those that remembered it, so its resumes searched every cell.

## What is stored

One value for each model version and protocol: the cell of each machine, gateway, or replica of a large machine. That is 3 KB at full size. Whoever has no seat in it goes to a cell by rendezvous hashing, so a stage that joins needs no write, and all agree on its cell. Gateways ask every 400 ms whether the value has changed, by its digest.

| Way | Why not |
| --- | --- |
| Store only the count, and keep dealing alike | The deal also depends on who has lately left, which a new gateway cannot know |
| The deal in a gateway's record, which the watch brings | A record has 4 KiB, and 2,000 machines need 28 KB. It would also end with that gateway |
| The cell in each node's own record | Evening out would need a write by every stage that moves, and stages do not read the directory |
| A watch on the key | It saves 400 ms, and needs all the checks for a stale member again |

These were argued, and not built. The old way is in ea9b975e.

## Who deals

Any gateway does, if there are stages for another cell or it has no seat. It stores its deal only if the old one is still there, and otherwise takes the winner's. Until then it lists no more stages. Only the oldest gateway evens cells out or makes them fewer, since it remembers best who has left. Two with different memories would undo each other's deals for ever.

A deal starts from the last one. Of 20 machines that joined 125 in turn, the median moved no other process, where it moved 32. The two that made a new cell moved 182 and 198, where the worst moved 492 and 581. A deal that moves nobody keeps its id, which cursors and retries go by.

**The first three.** A fleet of 2,000 stages and three gateways is either starting, or meant to be so. Only time tells. So for as long as gateways keep coming, with gaps under 5 s, cells are counted by the stages alone and nobody takes an empty one over. A deal says if it was cut for want of gateways, so that one which restarts later does not divide the fleet again. The cost: a large fleet with few gateways has only their own cells for its first 5 s.

**With no directory,** gateways keep the deal, and save it with their view. They put it back after a wipe. A gateway whose fleet has outgrown the deal, and that cannot store another, deals alone until the directory answers. Listing everything was the other choice, and a slow directory is when that hurts most.

## After a restart of everything

A resume whose state has moved looks in its last gateway's cell. A gateway that had never seen that one looked in all cells, and after a restart of all gateways that is every resume. So the deal also has the series and the cell of each recent gateway, which the oldest enters once the fleet is still. The cell could have gone in the cursor, but gateways of the last release must read those during an upgrade. A gateway that ends within about 10 s of its start, or of a deal that moved others, is still unknown. [Cursors have since replaced that list.](cursors-name-their-cells.md)

A gateway that had lost all its stages borrowed from one more cell every 20 ms, though those were empty too. When the stages came back together it listed all of them: 48 of 48 in the simulator. It now borrows only what a cell had at its last look, and lists at most 12. Skipping the empty cells alone gave 15, since one early stage in a far cell opened all those before it.

## What went wrong

- **Keeping seats in the order of their hashes left the large machines over.** With stages scattered at random, cells had 37 to 49 peers. Largest first gave 39 to 46.
- **A cell of the first 5 s has few gateways,** so they introduced outsiders for its juries, and those kept their seats for good. Introductions now wait until the deal has settled.
- **Two tests lost their point.** They needed gateways that disagree, and streams outside their cell, and the new deal gave neither. Both now store a shuffled deal.

## What a cold start takes now

1,024 stages and 60 gateways were started at once on one host of 32 cores, until every gateway was ready. Gateways had ten of the cores, and the three members two. Each figure is one run. ea9b975e was not ready after 73 s.

| Version | The host | Seconds |
| --- | --- | --- |
| The line, batches and the deal | Shared with other work | 5.4 |
| And the book of answers | Shared; its own | 9.0; 13.2 |
| And a wait for the stages (12a21a70) | Its own | 3.0 |
| The same | Its own, with 8% and 28% of the CPU withheld | Not ready after 25; 23.6 |
| With no such wait, and a cheaper book (60a2f98e) | Its own | 8.6; 4.9; 4.9 |
| The same, later (15218d2a) | Its own | 11.6; 5.0; 4.8 |

The runs of 60a2f98e took turns with three of ea9b975e, none of which was ready when it was ended after 18 s. A gateway is ready once it has a whole route, so the fleet may still be growing then: in the two quick runs, only 822 and 739 stages had names. The slow one lost 49 leases. Those of 15218d2a lost 28, 2 and none, and the quick two had 731 and 900 stages.

**Under load it can still collapse.** These runs had 3,000 streams waiting at proxies, and 42 gateways. No gateway lost its lease in any.

| Version | The host | First to have names | Of the wanted tokens | Links of the median gateway |
| --- | --- | --- | --- | --- |
| Before the book | Shared | Stages | 91%, over the last 26 s | 194 |
| 12a21a70 | Its own, with 19% of the CPU withheld | Stages | 65% at the end, still rising | 195 |
| 15218d2a, three runs | Its own | Gateways, to judge by their two cells at 7 s | 7%; 0%; 1% | 1,057; 1,070; 1,057 |

The last row's shares are rough. Only 14 to 21 gateways answered for their counters at the end, and the script takes its rows to be 4 s apart where they were 6. By those that answered, no run made more than a tenth. The gateways' ten cores were full from 13 s on. Stages lost 1, 0 and 3 leases.

So the goal is missed, and the two good runs owed it to their order. **The cause had not been traced;** [it was later](a-cold-start-under-load.md). Streams began while the fleet had two cells, and each later deal has another id. A resume whose last gateway had another deal lists every cell (`widenVisit`), and a gateway whose stages are slow to answer borrows. Either would give these links, which keep gateways late and so bring more resumes. The first things to try are a search of only the cells that overlap the last gateway's, and the wait for the stages of cb4095a2.

**The order of arrival decides it.** If the stages have their names first, each gateway dials one cell once. If the gateways are first, all of them dial the first 320 stages, and dial again with each deal. On one host that takes the cores from the stages that are still starting. In a profile of that order, stages had 65% of the CPU, gateways 27% and members 7%. Starting the processes was 14%, and the book of answers about 12%.

**A wait for the stages** had gateways list nothing while a new fleet's stages kept coming, for up to 5 s (12a21a70) or a minute (cb4095a2). The first did not help when stages took longer than that. The second was never timed. Both were taken back, since they add a timer and delay a first answer. The other way is to count a new fleet's cells by its gateways, and join them once it is still. That was not built.

**2,000 stages and 84 gateways do not fit on one host.** One run of six was ready, after 21.5 s. In the others the cores were full, the members fell behind, and stages became guests. So the 10 s at full size, and a zone's return there, need separate machines, and have not been measured.
