# New requests could have resumes and pulses refused

**Found by** a model tester, who compared the documents with each other.

**How it showed.** A gateway that new requests had filled kept a sixteenth of its connections for resumes, and refused the other streams of a lost gateway. Any request with a `Last-Event-ID` header could take even that. A resume with a large body was parsed behind new ones. A crowd at `/pulse` had the next listener refused.

**Cause.** What was kept for resumes had no relation to what a gateway may accept, and went by a header that anyone can send.

**Fix.** Resumes have as many connections as new requests, and turns at parsing of their own. Only a cursor that the cluster has issued gets them. A new listener to the pulse takes the place of the newest one of the address that has most.

**Test.** `TestAFullServerTakesAllTheStreamsOfAnother`, `TestAResumeIsParsedWhileNewRequestsHaveEveryTurn` and `TestThePulseAnswersACrowdAndKeepsItsFirstListener`.

**Cost.** New requests get 13/32 of the connections, not 3/4. The limit on connections is doubled, so a gateway with 65,536 descriptors takes as many as before, and one with fewer takes about half. A cursor from before a wipe of the directory does not count as issued.

**What did not work.** On paper: slower beats for listeners beyond the limit, which a proxy takes for a freeze; and a reserve only while there is another gateway, which would shrink just as that one dies.
