# A drain threw a dead gateway's results away

**Found by** a model tester.

**How it showed.** A gateway was killed, and was back after 15 s. Meanwhile a stage drained beside a healthy peer, and handed it nothing. The proxy's resumes ran 11 steps again.

**Cause.** A drain did not count an absent owner's bindings. It also handed results on only once, with its cached prefixes, and waited 5 s at most for any that a peer had not taken.

**Fix.** A leaving stage makes remnants of an absent owner's bindings. It offers every remnant to the peer that a gateway last named, again after a refusal, and stays until each is taken or has expired. One that is too large for a message keeps it there. A stage that is draining takes none, or two could each leave on the other's word.

**Tests.** `TestResultsOutliveADrain` and `TestADrainWithNoPeerWaitsForTheResumeOfACutStream`.

**Cost.** A stage with no peer stays up to 37 s after a resumable stream was cut, or its gateway died. That was 5 or 12 s. The test that pinned the 12 s now pins them only for streams that cannot resume. A stage with no peer and any results stays at least 5 s.

**Wrong guesses.** Offering each remnant once to each peer made a drain beside a briefly full peer take 39 s. Counting the 5 s for a peer to be named from the result's age let a drain with a short timeout leave before any gateway had answered.

**What this left.** With no peer, the stage left 5 s after a stream had completed, or after its drain had timed out. The gateways [now take those results](halt-and-late-resume-redo-step.md).
