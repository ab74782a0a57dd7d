# The need of each stage

**The problem.** A model tester ran stages that cost 1, 1, 4 and 1. Fifteen well-placed processes gave 1,258 tokens a second, and 24 in whole replicas 1,307. But the figure to scale on was one number, the highest over all stages. It also counted attempts: the same 48 clients read 6.4 if they obeyed `Retry-After`, and 25.5 if they sent a new prompt at once.

## For each stage

The figure was already worked out for each stage, so it is now given for each. One thing had to change. A token's time was taken as the number of stages times one stage's own call, which holds only if all are alike. It is now the sum over the stages.

Gateways put their parts in their notes in the directory, which wake no watch. A note is written again only when a part has moved by 5%. So `baton status` still asks no node.

There are two figures. *Needed* has the reserve, the target of 70% and admission's limit on generations. That limit has a floor of 32 for each holder, so under a closed loop it is often the same for a light stage and a heavy one. *Load* is only time or memory, so it shows the bottleneck, and a pool of identical processes can be divided by it.

## Demand, and not attempts

A refused request with a new prompt may be a new user, or one client in a loop. Nothing in it says which.

| Way | Why not |
| --- | --- |
| Count each prompt once in 20 s (before) | Load generators send a new prompt with each try |
| Count each connection once | Exact for clients that keep theirs. But a load balancer or a proxy pools them, and a loop of `curl` has a new one each time, so it would need a bound too. By argument |
| Count only what is served | A full fleet then reads 1.43 times its size under any load, and tenfold demand takes seven rounds of scaling. By argument |
| **Count refusals up to what is served** | A large overload reads as twofold, which is 2.9 times the fleet, and takes a round for each such factor |

The bound is the rate at which obedient clients come back anyway, since `Retry-After` spaces them at the pace of service. So patient and impatient clients meet at it. The table of refused prompts, 1 MiB at each gateway, is gone. In an outage nothing is served, so the bound stays where it was.

`TestTheSameClientsNeedAsMuchHoweverTheyRetry` has 48 clients in the simulator, where about 22 fit. All 48 would need about 6.7.

| After a minute | Obeying, same prompt | Obeying, new prompt | After 50 ms, same prompt | After 50 ms, new prompt |
| --- | --: | --: | --: | --: |
| Before | 3.7 | 5.6 | 3.7 | 119.8 |
| Now | 6.2 | 6.2 | 6.5 | 6.4 |

The test first read the figure after 30 s, and the obedient clients then gave 4.3 and 4.8. The likely cause is that the first refusals after an idle time are told to wait long, since the pace of service is not known yet.

**What it costs.** A slight overload whose clients retry reads higher than before, by up to the bound, because a retry now counts again.
