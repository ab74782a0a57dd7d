# Steps that ran twice on healthy stages

The promise is that a step runs twice only if its process died, was paused or cut off past its permit, or failed the call. Four things broke it, and one of them also gave wrong tokens.

## A resume

A resume moved the state into a new binding if the old gateway was out of touch and no call used the state. Otherwise it made a clone, by export and import. The clone lacked the step in flight: about 120 steps ran twice in 272 resumes of a drain. It also went on exporting after a call had failed and spoilt the state, and 180 of 200 tokens were then wrong.

| Option | Verdict |
| --- | --- |
| Drop clones when a call fails | Mends the tokens, and not the steps. Not built |
| Wait for the call, then move the state | The new binding must answer seals while it waits, and a seal's answer fixes its cursor. Not built |
| Give the binding itself a new id and owner | Built. The call, the queues, the memory claim and the step delay all stay as they are |

The binding may be ahead of the client by any number of positions. Its cursor goes back, and an output is released when its input has come again with the same checksum. A source that has forgotten those outputs sends the checksum alone. This replaced clones, the one position that was kept aside, and the test of whether an owner is out of touch.

A binding that still has such outputs does not hand back until it has released them, unless its links are dead. A draining gateway waits until the cursor names the present holders.

The old gateway may still have a client. Ending its stream would be simplest, but would fail a client that used to be served. It waits 100 ms for the hang-up, and then starts afresh. A second resume from one cursor also starts afresh: letting it take the binding again would let a gateway that wakes from a freeze take it from the live stream.

## Memory

With no disk, the end of a turn dropped the generation at every stage, with whatever step was under way. Now the holder asks, and the owner drops it just after its next token. If that token is late, the holder frees only the state, serves the log, and yields when its next input comes.

These are the worst waits of a stream, in ms, over 36 simulated runs with four times the work that fits, no working disk, and a stage killed.

| Variant | Median | Worst |
| --- | --: | --: |
| Drop at once, as before | 2,141 | 5,326 |
| Wait 50 ms for the token, then free the state | 2,147 | 5,139 |
| Never wait for the token | 2,335 | 6,403 |
| Spare a binding until its log is sent | 2,589 | 6,113 |
| Break deadlocks after 100 ms, not 1 s | 2,288 | 5,786 |

The second was kept, with one token's step delays added to the wait. Two earlier forms stalled for 30 s. In one, the heir was made at once and waited a second for each blocked victim. In the other, an unsent large log held the memory that the oldest generation needed, while that generation held the memory of the log's reader. So a deadlock may now take the state of any generation.

A rebuild's turn begins when the rebuild ends. With a small window, paging it out every 50 ms had made 318 positions take 29 s.

## A slow holder

Its last output was given up after a second. That rule is deleted, and the stream waits.

## What is left

A large log keeps only its end. If the next stage is rebuilt from nothing, this stage must be rebuilt to feed it, and its heir repeats the steps that were not yet delivered. To avoid that, a second state would have to recompute the log's beginning beside the first. The record gives such losses a cause of their own.
