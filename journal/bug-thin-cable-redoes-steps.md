# On a thin cable, heartbeats behind activations looked like a freeze

**Found by** a model tester, as a lead. The simulator shows it.

**How it showed.** Three machines had 10 Mbit/s each, and prompts had 1.6 MB of activations. With no fault, twelve streams had 98 failovers in a minute, and 4,615 steps ran again.

**Cause.** A stage's outputs filled its cable's queue within one heartbeat. Its reports, and those of its neighbours, then came later than a permit. Round trips could not warn of that, since they were short until then.

**Fix.** A stage times the acknowledgements of its bursts. While a window takes over 0.4 s, and during its very first bursts, it tells its gateways before the cable is full. They then wait for its machine as long as a window takes, and so does the stage for its links.

**Test.** `TestHeartbeatsBehindBulkDataAreSeldomTakenForAFailure`.

**Cost.** A freeze is noticed after up to 2.5 s on such a cable, or for 10 s after a slow reader has looked like one. It takes 1 s in a burst, until one burst of that stage has carried a megabyte.

**Still open,** as `thin-cable-redoes-steps`. From 7 to 12 Mbit/s, 4 of 25 simulated minutes had one to three failovers. At 4 Mbit/s one minute had 17. A frame of 256 KiB then takes longer than a link's patience, so links are also taken for dead. That needs smaller frames, or acknowledgements of part of one.

**What did not work.** Letting a link's own round trips lengthen its permit without limit only halved the failovers. A window of 1 KiB left 3 at 10 Mbit/s, and would slow every other network. Going by the latest burst alone left 4, since a cable lets the start of each through at once. Warning only once an acknowledgement had taken 30 ms was too late. Lengthening the permits themselves also slowed heartbeats, and cost waits of up to 388 ms on a cable of 300 Mbit/s.
