# The retries of refused clients still filled a thin cable, and streams were lost

**Found by** a model developer, who measured [flooded-gateway](flooded-gateway.md) again.

**How it showed.** `gateway-cable` with 16 Mbit/s and no limit on packets lost 3 and 13 streams in two runs, both times about 10 s after the network had last been full.

**Causes and fixes.** Refusals take 0.5 s while the network is full, and for 10 s after, which slows the retries.

| Cause | Fix |
| --- | --- |
| The pause was what kept the cable from filling, so it ended by its own success | It goes on while there are over 200 refusals a second |
| It began only with losses on the way out, but requests fill the way in | It also begins when that many refusals meet a queue of 100 ms on the links to stages, beyond the wait for the CPU |

**Test.** `TestRefusalsPauseUntilTheCrowdThatFilledTheNetworkHasLeft`. On real processes no stream was lost in three runs with that crowd, nor in one where it came within 0.5 s.

**Cost.** If the network is full for a moment during an overload of over 200 refusals a second, each 429 takes 0.5 s until that overload ends. Stages that are short of CPU can look like that too: it happened in both runs of a flood of 3,500 requests a second on a busy machine.

**What did not work.** The first fix alone passed two runs, and lost 18 streams in the third, where the pause began only after the damage.
