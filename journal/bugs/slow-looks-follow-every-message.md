# After an outage, a slow look followed every message

**Found by** a model tester, with 160 stages and 6,000 streams. a027db7 did worse: no stream was alive after 46 s.

**How it showed.** All stages paused for 6 s. Streams then waited up to 68 s, and in two pauses of six, 371 and 2,444 requests failed. Healthy gateways took themselves for cut off again.

**Cause.** A gateway's next look at its holders was due 5 or 20 ms after the start of the last. With thousands of searches open, a look took longer than that. So each read of each of 160 links paid for a whole look, and the answers that would have ended the searches came seconds apart.

**Fix.** After a look, the gateway leaves twice its time, up to 100 ms, to messages. The runtime measures that, since the policy has no clock.

**Test.** `TestSlowLooksLeaveMostOfTheTimeToMessages`. The simulator's turns take no time, so the test says how long a look took. On the tester's rig, on a host with five times more runnable threads than cores, two pauses then cost 13.8 and 20.1 s, and no request failed.

**Cost.** A verdict can come up to 100 ms later, after a look of 50 ms or more.

**Not tried.** Half of such a look goes to filtering the strikes that the pause gave every stream.
