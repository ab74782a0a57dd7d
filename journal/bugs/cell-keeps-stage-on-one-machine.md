# A cell could have a whole stage on one machine

This is also `dead-link-stops-a-cell`.

**Found by** a model tester.

**How it showed.** Each stage ran on three machines of 14 processes, and the fleet divided in two. One kill then cost 9 s, and one dead link failed every request of a cell.

**Cause.** Machines are dealt whole, but a cell borrowed only by its count of healthy processes.

**Fix.** A cell also borrows a stage that it has on one healthy machine or in one zone, if the next cell has another.

**Test.** `TestACellBorrowsAStageThatItHasOnOneMachine`.

**Cost.** Such a gateway has links to the next cell's replicas of that stage.

**What lost, by argument.** Fewer cells would not help once a cell has lost its second machine. Borrowing from ever more cells, as for a lack of processes, would have every gateway dial the whole fleet when one of two zones is lost.
