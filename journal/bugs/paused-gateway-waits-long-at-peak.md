# At peak, a gateway's pause of 3 s cost its streams far more

**Found by** a model tester: 20 to 29 s among 328 stages on five cores. It is only partly fixed.

**Cause, in part.** The woken gateway is a new instance, and dials every stage again. One that had yet to answer counted as likely lost, so heirs were rebuilt for it.

**Fix.** Such a stage is likely lost only by the evidence that any other needs.

**Test.** `TestAWokenGatewayPreparesNoHeirForAStageThatHasYetToAnswer`.

**Cost.** None seen.

**What is left.** One run had 200 stages and three gateways on two cores of a busy host. It had no failover and no repeated step, but its longest wait was 9.3 s with the pause, against 2.2 s before it. That is not traced. It copied 4.4 million positions, so standbys that are made again are the next thing to look at. The tester's own size was not run again.

With 200 stages and four gateways on three cores, it shows too: 11 s with the pauses, against 1.9 s before them.

**With [the lock's queues](../the-lock.md) and the other changes since ea9b975e,** the tester's size ran three times on a quiet host, beside ea9b975e. That release waited 19.3 and 14.1 s, and once failed the set-up. The new one passed once, with 7.8 s against 1.9 s before any pause, and 115 waits over 5 s. Twice it failed the set-up, with waits of 3.6 and 4.6 s in the first 20 s. A likely cause is the new book of answers, whose writing then cost every idle stage 1.6% of a core. The simulator does not show the issue: its worst extra wait is 3.2 s.

A later run of one pause, at the tester's size, waited 8.3 s. Its five cores were full, with waits of 3 s before the pause. The woken gateway's first streams had a token after 3.0 s, and it then called itself paused and behind. No fix was built.

**The case's cores are full before any pause.** A run on a busy host sampled each second. The 328 stages took 3.6 of the five cores for about 9,000 steps a second, and each gateway got 0.15 of a core. The longest wait was 2.7 s before the first pause. Four gateways that had not paused were holding their streams back for their leases as it began, and the directory lost its leader. The woken gateway got no more CPU than before, and its streams waited up to 11.6 s. By the end, the whole fleet had fallen to a third of its rate, with waits of 17 s. On another host, which withheld about 6% of its CPU, four runs all failed the set-up, with waits of over 3 s and no pause. One of them had two more cores for the gateways alone. No fix was built.
