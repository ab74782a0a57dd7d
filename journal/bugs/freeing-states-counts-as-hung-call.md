# One gateway's death made every stage exit, if closing a state was slow

**Found by** a model tester.

**How it showed.** An engine declared a longest call of 2 s, and took 10 ms to close a state. A gateway with 600 streams was killed. Seven seconds later every stage exited as stuck, and the other gateway's streams failed.

**Cause.** One job closed every state that waited, and the limit for one call was held against the whole job.

**Fix.** The limit counts from the last return of `Close` or `NewState`. A job closes eight more states than it makes, and any whose memory is wanted, so other streams go on meanwhile.

**Test.** `TestFreeingManyStatesIsNoHungCall`.

**Cost.** The engine keeps freed states a little longer, within `--memory`.

**Options that were only reasoned.** A fixed number for each job would let the engine pass `--memory` when a large prompt takes the freed room. Only restarting the limit would keep the stage alive, but every other stream would wait out all the closes.
