# A restart of everything

**Problem.** 2,000 stages, 84 gateways and the members were killed under 100,000 streams, and started 2 s later. [92,319 requests failed.](where-the-time-goes-2.md) The goal is 90% of the tokens within 30 s. The limit is the 2 s, a cold start, and about 10 s in which the stages compute every stream's prompt again.

**The rule that was missing: those who wait must cost nothing to those for whom they wait.** Waiting stages kept the members from the jurors that would have freed their names. Waiting resumes kept gateways from getting a cell.

## The names

`make bench-restart` has three real members, 84 real gateways and 2,000 nodes with no model. A build of it counted each kind of call at the members.

1. **A waiter asked twenty times a second,** and wrote every 400 ms to time the dead holder. It now follows its name's record with a watch. It leaves the timing to the members' reaper, and writes only if it sees nobody else do so, since that reaper spares a fleet of which it hears nothing.
2. **Members that resume are in doubt until half of the gateways have answered,** and each answer swapped one key. So 84 gateways made thousands of writes, nearly all in vain. On a starved host the doubt never ended, and every node became a guest. Each answer now has a key of its own.
3. **A batch of 100 claims waited at the gate like one call,** behind those writes and the gateways' reads of the book. That let about one batch a second through. Batches now have their own line.
4. A call that took over 200 ms went to the other members too, which trebled a busy directory's calls. The pause now follows the last answer's time. A juror also sends its acknowledgements together.

| Version, one run each on a shared host | Gateways have names, s | Stages: half / all | The members' CPU, s |
| --- | --: | --- | --: |
| 7200ea92, whose waiters only read once a name is marked | 13.8 | 11.9 / 13.8 | 48 |
| With 1 to 3 | 4.4; 3.6 | 8.0 / 10.8; 7.8 / 10.8 | 41; 40 |
| And 4 | 3.6 | 8.0 / 10.1 | 38 |

The first three were not timed apart. With the first alone, on six cores at the lowest priority, no node had its own name after 25 s. The members' time is now spread thin: handshakes and applying writes take a sixth each.

### Why wait for a dead predecessor at all?

The directory cannot tell a dead holder from one that is cut off, whose jury may go on extending its lease. So a name takes a quiet lease after the members resume, a lease of silence, and the jurors' word. Restarted gateways give that for their predecessors, whose file locks prove that they have exited.

The same evidence would do for a stage: a lock that its predecessor held on this machine, and one lease since it was found free, for the proofs that are still in flight. The same address or host name is no evidence, since a paused process can keep either. The name could then be claimed when the quiet time ends, with no mark. That would gain 2 s at 336 stages, and by the table about 6 s at 2,000.

It was not built. Stages have no folder that outlasts them, least of all in Kubernetes, so the way through the jurors must be quick anyway. It is also a new way to free a name, which the model of juries would have to check. Timing holders during the quiet time would gain 2 s too, but would halve the time that a living fleet has to find members that have restarted.

## The resumes

A rehearsal with 384 stages showed that gateways took resumes before any stage was back. The directory still listed the dead, and a resume is accepted on the holders that its cursor names. Those streams were then rebuilt on the first stages to return, and a gateway that had accepted one no longer waited for the rest.

- **A gateway that has reached no stage takes no resume.** A first version allowed a second for the dials, and a few hundred got in.
- **A proxy shuns no gateway whose pulse explains its failure.** Each failed search had shunned all of them for 3 s. So when they came up none counted as of a stream's cell, and resumes stayed relayed for life.
- **One resume's refusal stands for all for 250 ms,** if the pulse agrees. In the test of the budget, tries fell from 1,600 to under 140 in 4 s. So parsing before a refusal no longer matters, and was left.
- **Time in a line that moves does not count against a stream's patience.**

| Two cells on separate machines, one run each | Before these | With them |
| --- | --: | --: |
| The last stream's wait, s | 20.7 | 17.8 |
| From the start until 90% of the tokens, s | 23 | 18 |
| Of 16,800 streams, relayed | 7,528 | 706 |
| The most streams at a gateway, where 1,200 is even | 4,077 | 1,614 |
| Failed | 0 | 0 |

The members served 0.9 s sooner in the second run, by chance, and it has other changes too.

## The order of rebuilds

A stage rebuilt the longest stream first, which is right while all can be in time. Once they cannot, the last ends at the same time in any order, so the shortest now go first. Rebuilds of under 50 ms always did, so this changes nothing for the fleet's quick model.

In the simulator, 120 streams took 16 s to rebuild. After 6 s they made 1,550 steps a second in place of 970, and after 11 s 3,720 in place of 2,380. The last stream waited about 1 s longer.

**What is left.** A stream whose rebuild waits 30 s at the stages still fails as `stalled`. New prompts wait [as before](overload-costs-the-excess.md#repairs-after-a-mass-restart).

## At full size

One run of 32408731 on the machines of the first. **No request failed,** where 92,319 had. The tokens were back at 90% 31 s after the start, so the goal of 30 s is just missed. The last stream waited 37 s, and 2,775 new requests were refused.

Stages had names after 9.8 / 11.4 / 11.7 s (half, 90%, all), and gateways took the resumes within 2 s of the last. The rest is rebuilding. So the names still take half of what could be saved, and a stage's proof of its predecessor's exit is the next thing to build. The busiest gateway had 2,200 streams where 1,200 is even. Gateways that served from their saved views had up to 862 links until the directory's view came.

## Where those 31 s went

From that run's logs, meters and waits. Times are seconds after the restart.

| From, to | What everyone waited for | The measurement |
| --- | --- | --- |
| 0 to 2 | Two members' election | |
| 2 to 4 | The quiet lease | |
| 4 to 7.6 | A lease of silence | The reaper counts half of the time while writes are slow, and 2,000 first claims were arriving. Members used 0.7 to 1.5 cores |
| 7.6 to 10.5 | **The reaper's marks** | It sent 21 batches in turn, each a read and a write, at 140 ms a batch |
| 10.5 to 11.7 | The last jurors and claims | |
| 11.7 to 13 | **A second with no new stage,** which ends a gateway's wait for a starting fleet | No gateway had over 26 links at 12 s |
| 13 to 20 | Rebuilds | The median stage machine was 87 to 99% busy. 6,686 streams of 100,000 still waited at 20 s |
| 20 to 31 | New standbys | Few streams waited, but the typical token took 20 ms extra in place of 10. Stage machines sent up to 157 MB/s in place of 45, and were 65 to 82% busy in place of 49. The tokens rose from 72 to 90% |

The uneven gateways were a wrong suspect: the median one was half idle throughout. The one with 2,200 streams had 728 when the rebuilds began, and got the rest later. Nearly all of the 2,775 refusals came during the rebuilds, when [repairs go first](overload-costs-the-excess.md#repairs-after-a-mass-restart). The last streams had prompts of 4,000 to 10,000 tokens.

Three changes take the two bold rows. None is a new way to free a name.

1. **The reaper sends eight batches at once.** Each has its own guards, as before.
2. **A waiter gives jurors eight times as long as its last calls took,** up to 2 s, before it takes a guest's name. With the first change alone, marks outran the jurors, and most stages became guests, which doubles their claims.
3. **A gateway's wait ends with the last stage that it knew.** If one stays away, the second's pause applies as before. `make bench-restart` does not show this.

| `make bench-restart`, on a shared host | Stages with names, s: half / all | Guests | The members' CPU, s |
| --- | --- | --: | --: |
| Before; the last two ran in turn with the last row's | 10.3 / 13.0; 8.0 / 10.2; 8.3 / 10.8; 9.3 / 13.4 | 675; 321; 565; 659 | 43; 38; 40; 46 |
| The first change | 9.5 / 11.7 | 1,754 | 47 |
| That, and four threads for a member | 9.1 / 12.6 | 1,917 | 62 |
| The first two, with four threads and a quarter of the collections | 7.6 / 10.9 | 1,088 | 47 |
| **The first two** | 8.7 / 9.4; 7.8 / 9.5; 9.1 / 11.0 | 0; 0; 0 | 33; 35; 37 |

More threads brought the first name 0.6 to 1.6 s sooner, and the last no sooner, so they were left out.

| Two cells on separate machines, one run each, with other changes between them | 535591c7, before | e24847e4 |
| --- | --: | --: |
| The last stage had its name, s | 5.6 | 5.2 |
| Of 16,800 streams, at gateways in the samples of seconds 5, 6 and 7 | 0; 0; 13,997 | 5,475; 16,788; 16,736 |
| From the start until 90% of the tokens, s | 23 | 20 |
| The last stream's wait, s | 23.1 | 18.9 |

An earlier run on quieter hosts took 18 s with none of this, so only the second row is clear of the noise. By these tables the target's tokens should have been back 2 to 3.5 s sooner.

**They were not.** In [one run of f102f053](where-the-time-goes-4.md) at full size they took **33 s**, against 31, so the goal is still missed. Stages had names after 9.5 / 10.3 / 10.8 s, and the rebuilds began about a second sooner, but they and the new standbys took longer. Why was not found. No request failed, 3,613 new ones were refused, and the last stream waited 38 s.

**What stands in the way.** Six seconds are the election and two leases, which only a stage's proof of its predecessor's exit would shorten. Seven are computing at nearly all cores. The rest is the cost of protecting the streams again.
