# A gateway that lacks the directory misses stages that restart

**Found by** a model tester. **It is open, and no fix was tried.**

**How it shows.** One gateway of three cannot reach the directory. A stage's two replicas restart in turn, at the same addresses. All that gateway's streams fail as `stalled`, and it refuses requests while the others serve.

**Cause, by reading.** Only a guest accepts an invitation, and these stages have real names. Introductions come only with a resume's search.

**What may fix it.** A stage that has a name could answer an invitation with its record, for the gateway to list as hearsay.

**Test.** `TestKnownStagesRestartWhileOneGatewayLacksTheDirectory`.
