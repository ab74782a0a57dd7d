# A large message never crossed a slow link

**Found by** a model tester of the clients.

**How it showed.** On a path of 4 Mbit/s with no loss, a message of 1 MiB had not arrived after 40 s, and neither side had an error.

**Cause.** Only whole frames are acknowledged. The link hung up after a second with no acknowledgement, and each new
connection began the frame again.

**Fix.** A new connection on which nothing has been acknowledged may stall twice as long as the last one, and 4 s at least.

**Test.** `TestAFrameThatTakesLongToSendArrives`.

**Cost.** A connection that dies within 30 s of the last is replaced after 4 s, not 1. The tries before the one that
gets through waste up to twice the frame's time.
