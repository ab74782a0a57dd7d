# A relayed request whose acceptance was lost started afresh

**Found by** a model's review, in the simulator.

**How it showed.** A cut of 0.7 s between two gateways ran 148 steps twice. A pause of the front ran 241.

**Cause.** The front took no answer for a refusal, and tried its next choice.

**Fix.** Only a refusal shows that nothing ran. Otherwise the request counts as accepted, and resumes in the lost back's cell. Stages find its state by its tag.

**Test.** `TestARelayedRequestWhoseAcceptanceIsLostRunsOnce`.

**Cost.** Such a request is not refused for load, even if the back would have refused it. A refusal would send its client to start afresh elsewhere.
