# Where the time goes at full size: the second table

## The question

[The first table](where-the-time-goes-ea9b975e.md) led to shorter verdicts, resumes that wait only for their own stages, a shared deal of cells, batched claims, and proxies that leave a slow gateway. One host can run 384 stages of that, on shared cores and with no real round trips. It cannot show 33,000 resumes at once, 84 gateways that start together, or hosts that withhold CPU from some machines only.

So, with 2,000 stages and 100,000 streams behind proxies: what do a slow gateway, a zone's loss and return, the directory's loss and a machine's loss now cost the worst stream? How long does a cold start take, and does the fleet come back when everything is killed under load? The plan is `bench/fleet/plans/rested.sh`, on the machines of the first table.
