# Retries name their cell

## The problem

At full size, a fleet that started under load collapsed: 2 requests completed in 143 s. A try that got no answer may have started anywhere, so its retry asked every stage of every cell. It did that before admission and with no budget, and began again whenever one gateway was silent. Questions took 30 to 52% of the time under gateways' locks, so more tries got no answer.

After a zone's loss, about nine resumes in ten landed in another cell than their state's, and stayed relayed.

## A wrong guess

The first plan was for a retry to name the gateway that it had tried. That is not enough. The gateway may have relayed the try to the cell with its prefix, or to one with room. A frozen one may even do so after the retry has looked.

## Options

All but the last were argued, and not built.

| Option | Why it lost |
| --- | --- |
| A gateway leaves a note at its own stages before it relays | A round trip and a new message for each relayed request, and the note can be lost with its stage |
| The proxy picks the cell by its conversation, and the gateway asks no other | It also ends the bids, which cost a message for each cell. But bids are what keeps a bad request from harming a second cell, and what finds room and prefixes for the Go client |
| The cell goes into the cursor | Cursors are opaque to clients, and the pulse already says whose stream it was. So their format did not change |
| **A try names its cell, and runs there or nowhere** | Chosen |

## What was built

- The pulse names the gateway's cell, with its deal. A proxy that knows two gateways of that cell puts the name on its first try.
- Where the gateway would have relayed, it answers 421 and names the better cell. The proxy goes there itself, once, and names no cell. That costs a second upload and parse, and saves relaying each token.
- A retry that names its cell starts as a resume does: it is admitted first, and then asks that cell's stages. So does any retry in a fleet of one cell.
- A gateway that borrows stages, or has another deal, answers 421 too, since its colleagues would look elsewhere.
- Other retries still ask all cells, but only if the gateway would admit a request, and within a budget. A cell that has answered is not asked again when the search starts anew.
- A resume prefers a gateway of its stream's cell, even a full one, since another would only relay it there.

In the simulator's three cells of six stages, a retry asks 6 stages in place of 18, and a refused one asks none.

## A bug that this found

The simulator's random clients had never retried with a ticket. Once they did, ea9b975e ran steps twice in 6 of 4,000 seeds with cells. Cells lend each other stages, so a try's state can be in two of them, and a shared stage told one cell's search of the other's. The retry went to whichever cell had answered last. Preferring the cell with the longest results still failed 5 seeds. Now a search reports which stages have what, and the retry names them as a cursor would. All 4,000 pass. `make sim MODE=tickets` has such clients.

## What is left

A new request still sends one small message to each other cell, for at most 1,000 requests a second. That is 11 at full size, and grows with the fleet.
