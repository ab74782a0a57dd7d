# A gateway on a thin cable lost streams 10 s after it had got its load under control

**Found by** a model developer, who measured [flooded-gateway](bug-flooded-gateway.md) again.

**How it showed.** `gateway-cable` with 16 Mbit/s and no limit on packets lost 3 and 13 streams in two runs, both times about 10 s after the network had last been full.

**Cause.** Refusals take 0.5 s for 10 s after the network was full. That pause was what kept the crowd's retries from filling the cable, so it ended by its own success. Runs that lost nothing may only have filled the network often enough.

**Fix.** The pause goes on while over 100 refusals wait in it, and for 10 s after.

**Test.** `TestRefusalsPauseUntilTheCrowdThatFilledTheNetworkHasLeft`. On real processes no stream was lost, with that crowd or with one that came within 0.5 s.

**Cost.** If the network is full for a moment during an overload of over 200 refusals a second, each 429 takes 0.5 s until that overload ends.
