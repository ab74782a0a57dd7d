# Chance barred popular prompts

**Found by** model testers, and the simulator once it no longer excused a stream that had met four failures.

**How it showed.** With about one kill a second, a popular prompt got 422 and was barred. In the simulator, with 6 replicas, 61 requests with one prompt and 20 s of such kills, requests failed in 98 of 160 runs, and those that were looked at were barred. Six lost replicas in a row could end a stream, and so could four errors at different positions.

**Cause.**

- Copies of a prompt shared strikes, and a withdrawal reached only the gateways' tables. Copies that still ran charged them again, so the prompt collected every loss in the cluster.
- New requests took on the strikes of running streams, though those were long past the prompt. Requests with one seed passed for one stream.
- Each loss was judged as if nothing else in the cluster had died.
- An error had no positions, and so matched any other strike. An error and the exit that followed could count twice.
- Idle engines that were broken already failed under whichever request reached them first.

**Fix.** A bad request ends only the processes that run it. So if two others have been lost in 30 s, and no request is suspected of them, strikes are in doubt: they allow four more tries, and bring no 422 and no bar. That one rule covers kills, lost replicas and lost machines. Withdrawals reach running copies, and a running stream shares only the strikes in its prompt. After an error, an engine passes a canary before a trial. The simulator's excuse is gone.

**Tests.** `TestAKillASecondBarsNoPopularPrompt`, `TestSixLostReplicasEndNoRequest`, `TestErrorsThatNoOnePositionExplainsEndNoRequest`, `TestEnginesThatAreBrokenAlreadyEndNoRequest` and `TestErrorAndExitOfOneEngineAreOneStrike`. For the other side, `TestBadRequestsDoNotPassForChanceToEachOther` and `TestABadRequestAmidChanceIsBarredOnceThatEnds`.

**Cost.** For 30 s after such losses, a bad request can end eight processes, and one more with each retry.

**What did not work.**

- Doubting only the verdict, and not the trial. Copies then queued for calls of their own at one holder, and hundreds stalled.
- Laying a loss to a running request for only 2 s. That left 4 barred runs of 160 instead of 7, but two bad requests that took turns passed for chance to each other, and ended 13 processes.
- Lifting a conviction that rests on several copies, once another gets past its strikes. That lifted only 2 bars of 7.

**What is left.** 7 of those 160 runs still bar the prompt. All have prompts of 1.5 s, with kills from the start. Such kills also stall long prompts, as often when they are no copies. `TestKnownFiveKillsEndARequest` aims each kill at the same call of a rebuild, in a cluster where nothing else happens. A gateway sees exactly that of the bad rebuild in `TestBadRequestEndsAtMostFourProcesses`, so no rule passes both. Only a parent learns how a process ended, and an engine that runs out of memory ends by SIGKILL too. The random runs, whose faults lie in wait for a repair, find such a story in about 2 seeds of 120,000.

For the same reason the bound stays at eight where no one position explains the losses. With four, the stream of `TestKillsThatNoOnePositionExplainsEndNoRequest` would fail.

**A model tester of this fix** crashed four engines in a request's exports. Those losses passed for chance, so the next bad prompt ended 10 processes and was not barred. Strikes in transfers now explain a loss from the third on, since one kill gives many streams two (`TestABadExportDoesNotPassForChance`).
