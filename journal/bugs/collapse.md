# A large cluster did not come back

**Found by** a model tester, in the report "scale".

**How it showed.** 400 stages and 40 gateways made 2,490 tokens a second on nine cores. After 12 s on three cores they
made none, for as long as clients stayed. Killing a tenth of the replicas could start the same.

**Cause.** Six kinds of control traffic grew with lateness, and with stages times gateways. They starved the directory,
so leases lapsed, which made more of them: asks for proof, polls that bred polls, new connections for links that were
only slow, reports of a shortage to every gateway, strikes for silent holders, and the heartbeats of routes that had scattered.

**Fix.** Each has a budget for each node, which `docs/architecture.md` lists. A witness's silence starts no polls. Permits
grow with the streams of heartbeats on a core, not with its processes, so scattered routes cannot multiply them. A holder
is not left for its lease while the gateway's own renewals are late. An idle stage reads the machine's idle time four times a second at most.

**Tests.** `TestControlTrafficDoesNotGrowWithLatenessOrTheFleet`, `TestLinksWithoutLeasesAreQuiet` and
`TestDialsOfDeadPeersDoNotGrowWithTheirNumber`.

| Real processes, one run each on a shared machine | Tokens a second from 20 s after the shortage | Socket writes a second in it |
| --- | --: | --: |
| a027db7 | 0 | Not counted here |
| Budgets for polls, reports, dials and hang-ups | 2,488 | 24,000 |
| Also for repeated asks, and no probes without a lease | 2,480 | 6,000 to 11,000 |

The final code came back in two runs of two. Single runs also passed with a pause of the directory for 6 s, and with a ramp of half
a second. Killing ten replicas cost 3.4 and 3.1 s. `churn-600` and `churn-deep` kept every promise on one seed each, on ten cores.
During the shortage itself leases lapse and no token flows, so one of over 29 s would still fail requests. [Later runs](../cost-of-the-fixes.md#at-scale-at-f659fe2) have 1,000 stages.

**Cost.** Where a core sends heartbeats for over 15 pairs of a stage and a gateway, permits are longer, and so is the wait
after a freeze. In a large fleet, a gateway with no work on a holder may hear of its trouble only by sending some.

**What failed.**

- Asks that backed off to one in 4 s for each link were still 7,600 a second, since thousands of links held a frame.
- With those gone, gateways took themselves for cut off, and cut over 1,000 streams. The asks had been all that they heard from
  idle holders. An idle holder now counts as silent only if it owes an acknowledgement. The cuts had also brought 73,000
  relayed strikes a second, and scattered each gateway over 90 holders in place of 20.
- After one shortage, about 15 stages moved for links that were not dead, most likely on old reports. A link is now dead
  for certain only on a new one (`TestAnOldReportDoesNotMakeALinkDead`).
- Sharing no strikes at all for silent holders was dropped: where exits cannot be proven, that is all that limits a bad request.
