# An engine that had never run accepted a whole first burst

**Found by** a model tester (`engines`).

**How it showed.** At 10 ms a position, a new cluster accepted 40 prompts of 5 s each. First tokens took minutes.

**Cause.** A stage reports no pace before its second call. Admission then went by a peer's, and with no measured peer it took the wait for zero.

**Fix.** A stage times its warm-up, and reports that until it has a pace. With no warm-up, a position is taken to cost 1 ms. Either is only a guess, so a request that it would refuse waits up to 0.8 s for the engine's first calls, as it does for a stage that is joining.

**Test.** `TestAColdEngineAcceptsOnlyWhatItCanServe`, `TestAFirstBurstIsJudgedByTheWarmUp`, `TestThePaceIncludesAShareOfEachCall` and `TestAFirstBurstWaitsForAFastEngineToShowItsSpeed`. The simulator's engines now have a warm-up.

**Cost.** A refusal in a first burst can take 0.8 s. A pipeline whose first pass takes longer can refuse a burst that it could have served, if its warm-up was slow or left out. An engine with no warm-up that is ten times slower than the guess gets ten times too much.

**What did not work.** The first fix left the fixed cost of a call out of the pace. A model tester showed that a device with 500 ms calls still took a whole burst, of which half stalled. Eight more bytes in every heartbeat redrew two simulated tests of full cables past their limits, so the figure is sent only while it is needed. Putting the guess into the pace itself was rejected on paper: a cold peer would look slow as an heir.
