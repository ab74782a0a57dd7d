# In a split, a stream ran for 2 s beside its resume

**Found by** a model tester: 3,327 positions in 13 cuts of a zone from the cluster and from its clients.

**Cause.** The cut-off side went on until its leases ended.

**Fix.** While most machines are silent and the lease has not been renewed since, a gateway gives streams that can be resumed no new input. Their last token still comes out, so a client on the same side resumes with no repeat.

**Test.** `TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway`.

**What is left.** The side runs on until it has the evidence: about 0.2 s if it has work beyond the cut, and otherwise up to 0.8 s. Only waiting for the client's acknowledgement of each token would end that.

**Cost.** After a real loss of most machines, such streams wait for the next renewal.
