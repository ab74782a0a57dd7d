# In a split, a stream ran for 2 s beside its resume

**Found by** a model tester: 3,327 positions in 13 cuts of a zone from the cluster and from its clients.

**Cause.** The cut-off side went on until its leases ended.

**Fix.** While most machines are silent and the lease has not been renewed since, a gateway gives streams that can be resumed no new input. Their last token still comes out, so a client on the same side resumes with no repeat.

**Test.** `TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway`.

**What is left.** The side runs on until it has the evidence: about 0.2 s if it has work beyond the cut, and otherwise up to 0.8 s. A larger side that is losing its leases [stops within 1.4 s](zone-redoes-its-own-steps.md). One that keeps them runs on until its client has been silent for 1.5 s and it knows of the split.

**What lost, by argument.** A resume could wait 2 s for every stage that it has given up. The two streams would then not overlap, but the same steps would run twice, and each loss of a zone would cost 2 s more. Waiting for the client's acknowledgement of each token would leave one step, at a round trip for each token, and a load balancer on the gateway's side would acknowledge them all. No rule spares that last step, since the other side cannot tell the split from a loss of power.

**Cost.** After a real loss of most machines, such streams wait for the next renewal.
