# The test of the key failed by chance on a busy machine

**Found by** a run under the race detector on two loaded cores.

**How it showed.** In `TestWithAKeyOnlyTheClusterGetsIn`, the listing of a client with the key ran out of time.

**Cause.** The test was wrong. The second after which a stranger gives up also bound the client with the key, which is promised no such time: a read has 2 s, to outlast an election, and new connections wait behind renewals. The listing took 15 to 29 ms alone. With eight copies of the test on two cores it took from 36 ms up, and 1 of 26 missed the second.

**Fix.** The client with the key tries until all three ports let it in. Strangers are judged as before. Under the same load, 24 of 24 runs passed.
