# Late news of progress kept a stalled stream past 30 s

**Found by** the simulator, on seed 500004929, the only failure in 300,000.

**How it showed.** The network lost, repeated and reordered frames for the whole run. Three streams went 32.2 s with no progress and no ending. A fourth client had no ending after ten minutes.

**Cause.** A stage reports a long rebuild's progress every 5 s. The gateway did not know when a report was made, and took each to be 5 s old. These were 9 s on their way.

The fourth client was no fault of baton's. It made progress all the time, two positions for each round trip, and completed after 604 s. The simulator already allowed an hour for such a crawl, but only if long round trips caused it.

**Fix.** A report carries its holder's clock. The gateway turns that into the earliest time that it can be on its own, as it does for resumes. The simulator allows the hour whenever frames are being lost.

**Test.** `TestLateNewsOfProgressCountsFromWhenItWasMade` holds a report up for 6.5 s. The first three scripts missed the bug. A hold of over 7 s makes the holder free its state, and a report that comes with no lease proof is never read.

**Cost.** Eight bytes in a rare message.
