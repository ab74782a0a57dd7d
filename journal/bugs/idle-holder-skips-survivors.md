# With no disk, admission accepted what no survivor could hold

**Found by** a model tester.

**How it showed.** Two replicas with `--store memory` each ran a request of over half of `--memory`. After one kill, streams waited 8 to 37 s, and some failed as `stalled`.

**Cause.** An idle holder skipped the check of its survivors, so that any size would get in, and the check took every peer to be as full as the holder. It also allowed for one rebuild of the excess, while a turn costs three more of a whole generation.

A sweep of sizes in the simulator then showed five more ways to the same wait:

| Cause | Fix |
| --- | --- |
| Long requests fitted the survivors, but their standbys did not all fit at once | They count at admission |
| A standby's random draw never came to the only peer with room | One with room is preferred |
| A standby that was to be stored was not charged, so the next went to the same peer | It is charged where there is no disk |
| A request of over seven eighths of the memory could have no standby | An empty holder keeps one up to all of it |
| An heir was a full peer, since the idle one had just declined the standby | Lack of room counts for more |

**Fix.** A request is admitted only if the loss of its holder, and of the fullest peer and the one with the longest generation, fits what the survivors really have free, in whole generations. With no disk, a stage reports its longest once an eighth of its memory is promised.

**Tests.** Those in `diskless_test.go`. In 600 runs of 2 to 4 replicas, 1 to 8 stages and mixed sizes, no stream waited 5 s. Before, one did in 28 of 160.

**Cost.** With no disk, fewer large requests run at once: 11% fewer streams in 160 of those runs. Where `max_tokens` lets a request grow past 2.5 s of rebuilding, a fleet of any size fills at most about half of its memory by that measure.

**What failed.** Mending the check alone left 8 of 160 runs late. Reporting the longest always added 16 bytes to every heartbeat, and that change of timing made one request of `TestAKillASecondBarsNoPopularPrompt` meet `five-kills-end-request`.

**What is left.** Gateways that admit at the same moment do not see each other, and resumes are never refused: see `full-memory-drops-standby`.

A stage's [only holder](lone-diskless-holder-admits-too-much.md) was missed at first.
