# At peak, a gateway's pause of 3 s cost its streams far more

**Found by** a model tester: 20 to 29 s among 328 stages on five cores. It is only partly fixed.

**Cause, in part.** The woken gateway is a new instance, and dials every stage again. One that had yet to answer counted as likely lost, so heirs were rebuilt for it.

**Fix.** Such a stage is likely lost only by the evidence that any other needs.

**Test.** `TestAWokenGatewayPreparesNoHeirForAStageThatHasYetToAnswer`.

**Cost.** None seen.

**What is left.** One run had 200 stages and three gateways on two cores of a busy host. It had no failover and no repeated step, but its longest wait was 9.3 s with the pause, against 2.2 s before it. That is not traced. It copied 4.4 million positions, so standbys that are made again are the next thing to look at. The tester's own size was not run again.

With 200 stages and four gateways on three cores, it shows too: 11 s with the pauses, against 1.9 s before them.
