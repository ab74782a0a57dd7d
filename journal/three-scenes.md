# The scenes that broke promises

`long`, `full` and `mayhem` each broke a promise in some runs, and later `smooth` did. Real runs were on a shared machine. Each fault is now a test in the simulator, which gave the figures unless a row says otherwise.

## A rebuild began again (`long`)

An heir releases nothing until it has caught up. If it drained or was judged slow, its empty copy passed for loaded and took over. Now that copy waits, and a peer races a slow heir.

| 3 s into a rebuild of 4 s, the heir | Wait before, s | After |
| --- | --: | --: |
| Drains | 7.0 | 4.0 |
| Is slow for 2 s | 8.6 | 6.1 |
| Stays slow | 8.6 | 8.5 |

## A holder that was cut off had the only room (`full`)

Blame for dead links needed two other machines, and the scene has one. So the holder stayed in service, and emptied. Requests were admitted on its memory and then forced on its full peer. Orphans went back to it, since a dead link ranked no lower than a lack of room.

| Rule | Before | After |
| --- | --- | --- |
| A holder with no working link, and dead ones to two domains, is isolated | 25 to 122 bindings in 4 s | 0 |
| A dead link ranks below a lack of room | 6 to 13 moves on to it | 0 |

The rules were measured together. The worst wait is still 2.9 s, since each dead link takes a second to find.

## Waits were overstated (`mayhem`)

The first guess, a freeze in the measured costs, was wrong: one call counts for four times its estimate at most. But calls that wait for a core compound that, and a position of 17 µs was reported at up to 310. A rebuild also counted four times against a prompt, even while it waited for an earlier stage.

These are real runs of `mayhem`, four at once on four cores.

| Option | Runs that refused | Note |
| --- | --: | --- |
| Before | 2 of 4 | |
| Count a call as slow only if the two before it were | 1 of 4 | It also changes slices and standbys, and two simulated tests of copies failed. Their spread over seeds is as large as that change |
| Admit by a cost that falls at once and rises over 3 s | 0 of 4 | Chosen. Counting a rebuild once came after these runs |

## A slow engine kept its work (`smooth`)

First tokens waited 7 and 8 s at an engine with calls of 1.2 s, which was never left. The logs do not say why. The simulator shows three causes, with a second slow holder beside it.

| Version | Worst wait of six seeds, s |
| --- | --: |
| With all three changes | 2.4 |
| If its peers must have cores to spare, as for a shortage of CPU | 9.6 |
| If a peer's fixed cost is scaled up with the positions | 3.6 |
| If a prompt's move is priced at the slow holder's speed | 4.7 |

## Runs of all scenes

Both had seed 4303, an upgrade from the release, and 8 cores.

| Commit | Scenes at once | Result |
| --- | --- | --- |
| 1d9bf40 | 5, beside a simulation | 27 of 29 promises held. `smooth` waited as above, and `long` as below |
| 7402070 | 4 | All 29 held, over 15,057 requests and 403 faults. The longest wait was 3.1 s |

## What is open

- A move to the standby leaves a long generation with no copy for up to a rebuild's time. In one run of `long` with too few cores, a replica was judged slow, and a kill came 1.5 s after the move. The stream waited 6.6 s, and with a second kill its first token was 13 s late.
- An engine whose calls jump from 15 to 400 ms can keep its work for long. A simulated prompt of 500 positions took 7.7 s there.
