# A crowd of claims interrupted leases on two cores

**Found by** a model developer, running the tests on two cores with the race detector.

**How it showed.** In `TestHundredsJoinAtOnce`, a healthy holder had 0 to 0.6 s of its lease left, and once a newcomer lost its name.

**Cause.** A claim that had no answer in 200 ms went to the next member too, and then again to each. In a crowd every claim waits that long, so 300 claims made about 3,100 transactions where 600 would do, each claim with three connections. The gate holds work back only while the member's own threads are busy, which says nothing when the machine's cores are.

**Fix.** A claim waits a second before it asks another member. A member that refuses the connection is still passed over at once.

**Test.** `TestAClaimThatWaitsInLineJoinsNoOther`. In four runs the crowd left 1.07 to 1.30 s of the lease, and in the one that was counted it made 800 transactions.

**Cost.** A claim that first tries a frozen member, or that an election loses, takes up to a second longer.

**What did not work.** The guess was the renewals themselves. Once the claims were over, 300 holders renewed in under 100 ms.
