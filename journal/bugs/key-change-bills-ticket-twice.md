# A change of the cluster's key billed one ticket twice

**Found by** a model tester.

**How it showed.** During step 2 of a key change, two tries with one ticket at two gateways got two ids and two bills.

**Cause.** The id was a digest under the secret in use, and that differs between gateways in step 2.

**Fix.** An id depends only on what all gateways agree on. The digest's key is now the directory's incarnation, which is 64 random bits.

**Test.** `TestATicketsIDOutlivesAChangeOfTheSecret`.

**Cost.** Two tries still get two ids if the directory gets a new incarnation between them, or if one reaches a gateway of 95bd87c2 and the other a later one. The first is the known issue `wipe-bills-ticket-twice`, shown by `TestKnownATicketGetsAnotherIDAfterAWipe`.

**What was rejected.** No function of a gateway's two keys will do: it must agree between each step and the next, and so between the old key alone and the new key alone. A digest with no key survives everything, but an id has only 64 free bits. About 2^32 hashes would find two requests that share a bill.
