# A resume in another cell waited 400 ms for each killed gateway

**How it showed.** With both gateways of a cell killed, a resume at another cell's gateway began after 804 ms in the simulator.

**Cause.** The relay gave up early only a link that had once been up. A first dial that was refused waited out the whole time for an answer.

**Fix.** Three failed dials in a row end the wait for any link. The same resume begins after 162 ms.

**Test.** `TestAResumeDoesNotWaitForGatewaysThatRefuseItsDials`.
