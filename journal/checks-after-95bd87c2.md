# The last checks of the fixes since 95bd87c2

All shared one 32-core host, each on cores of its own. The product's last change, which concerns only the bill of a prefix after a failover, came after all but the upgrade's check. None found a wrong token.

## `make promises`

On 30b2b111, with twelve cores and `-old` set to 95bd87c2.

| Seed | Requests | Result |
| --- | --: | --- |
| 81402 | 19,750 | 28 of 29 promises held. One wait had 8.5 s with no excuse |
| 81403 | 20,079 | 28 held. One wait had 8.3 s with no excuse |
| 81404 | 21,522 | 27 held. One wait had 5.4 s with no excuse. In `unlucky`, one request got a 429 that the referee does not allow, as also happens on 95bd87c2 |

Each of those waits is for the first token of a prompt of 129,572 tokens in the scene `long`, with a kill in its prefill. On c8504a22, one seed showed the same, and another kept every promise. That scene passed alone, once there and once on 95bd87c2. It is not traced, and a regression is not ruled out. A model tester suspects that a slow holder's standby is not kept current.

Three of the referee's checks had fallen behind the manual, and [were replaced](checking-changed-tests-3.md).

## Fresh seeds

On 30b2b111, 30 of 311,100 failed. Those were 280,000 from 84000000, and these from 83000000: 8,000 each of `cells` and `tiers`, 4,000 each of `juries`, `resumes` and `flaws`, 2,000 of `forks`, 1,000 of `troubled zones` and 100 of `long histories`. They are sorted by their messages, and none was traced to its cause.

| Failure | Seeds |
| --- | --- |
| A step ran again | 84031585, 84112853, 84118241, 84138817, 84217176; `juries` 83001365; `flaws` 83000840, 83000930. The last two have a drain and a resume beside a faulty machine |
| A guest delivered an old epoch's result, which is a known issue | 84045228, 84129927; `juries` 83000964, 83002297, 83002436 |
| A stream stalled | 84091488, 84102744, 84103622, 84155136, 84266763; `tiers` 83004532 |
| A stream did not end in time | 84031193 |
| A request failed with no need | 84166981; `flaws` 83003824 |
| A stage passed its memory limit | 84233230 |
| Results stayed too long, which is a known issue | 84013742, 84020762, 84028814, 84088979, 84093641, 84123648, 84223404 |

## The rest

| Check | Commit | Result |
| --- | --- | --- |
| An upgrade from 95bd87c2 under load, its stored data and engines, and the README's commands on a fresh clone | 6752e5fd | Passed, with no failed request |
| The cases of bugs 8.1 to 11.15 and 13.1 to 13.6, on two cores each and with no controls | 2263de6e | 109 of 114 passed. `cell-loses-its-jury` and `guest-delivers-old-epochs-result` are known issues. Two needed more cores. One had a race in its set-up, and passed later |
| The five cases that need seven or ten cores | c8504a22 | Four passed. `paused-gateway-waits-long-at-peak` is a known issue |
| `test/recordcheck` | c8504a22 | 40 runs passed. Five profiles also passed on later commits |
| The README's test command on two cores | 30b2b111 | Stopped after 21 minutes, with no failure so far. The simulator's package had not ended, so the command's timeout is now an hour |

The older cases, the rest of section 12's and the controls were not run.
