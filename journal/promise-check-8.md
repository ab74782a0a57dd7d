# The eighth check of the promises

`make promises` had failed on three fresh seeds, on a crowded host and with no control. This check played the scenes with and without enough CPU, and on 4184008 too. It had five cores of a busy host, so the waits are no benchmark. No run had a wrong token.

| What had failed | Cause | Outcome |
| --- | --- | --- |
| `step-once` and `reset` in `resets` | baton, when short of CPU. Also the scene's hidden resets, which then become cuts | The first is fixed |
| `wipe` | The scene was out of date | Replaced |
| `five-seconds` for long prompts | Too little CPU, and a rule that charged a loss with the time before it | The rule is mended |
| `ends` | Too little CPU | No change |
| `refusals` | Too little CPU | No change |

The first runs' records were gone. These are the causes of the same failures, brought about again.

## A reset cost a failover

With four copies of `resets` on two cores, healthy stages lost their work 0.1 to 0.5 s after a reset. They never did in the quiet times between, so crowding alone was not the cause.

A stage that has lost all its connections must answer a handshake for each. In all 13 evictions that were logged, the gateway's first new dial was still under way. It had two permits for that, and the witnesses' dials waited in the same line. Only seeds with TLS showed it.

Neither a freeze nor a loss of power resets a connection. So while a connection that was reset is being made again, the witnesses' word now counts only after 1.8 s. Dials that are refused end that at once, so a kill costs what it did. A stage that is reset and then freezes costs 1.8 s, where it cost two permits.

| Seeds 7347 to 7350, together on two cores | Plain resets that cost a failover, of 144 | Runs with a step run twice, of 4 |
| --- | --: | --: |
| 4184008 | 9 | 4 |
| 605aeaa0 | 11 | 2 |
| With the fix | 0 | 2 |

The seven evictions that remain all came in hidden resets. On those cores the scene took 0.3 to 0.6 s over each, and dropped the stage's packets meanwhile. That is a cut of several permits, which may redo a step. The scene does not tell the audit of it, and was left so, since such a run fails anyway for judging too few hidden resets.

Treating a reset as a lost packet was not tried. That rule also holds the witnesses back, and only their word starts a second dial beside one that hangs.

## The wipe

The scene demanded that a wiped directory grant nothing for a lease. But a holder whose lease runs now [claims its name again at once](jury.md), and those were the early grants.

The scene now restarts a stage during the wipe, and holds that new process to the same lease. In a plain wipe, no name may change its process and no failover may happen. A wipe no longer excuses any wait or refusal. A build with no quiet time fails the new check, though only in one of two wipes and by 78 ms.

## Too little CPU

The scenes' page said that each takes one core. It takes two or three.

- **`ends`.** A client sees no progress before its first token. With half a core for the scene, prompts of 20,000 tokens took up to 46 s longer than alone, and then completed. 4184008 broke the promise in two of four such runs.
- **`five-seconds`.** The same prompts, also in runs with no failover at all. 4184008 broke it in all four.
- **`refusals`.** When `unlucky` has killed three replicas of four, the last has over 2 s of rebuilds, and new requests get 429. With seed 5813 and one core a scene, that happened 52 times, and 68 times on 4184008. With three cores it happened on neither.

One wait was the rule's mistake. A prompt had waited 5.0 s when a stage was killed, and got its token 1.0 s later. A first token now breaks the promise only if it is also over 5 s after the loss.

## The witness's `slower`

With calls of 400 ms, one kill made a stream wait over 5 s in 2 of 30 runs. Overload had been the guess, but with no faults the worst wait is 2.5 s. In one record the state was rebuilt after 0.7 s, and its step then waited through five more calls.

A lost stage's streams are tried apart from others, in the turn that follows a call of tokens. They missed turns in two ways. Their calls were sized by a fraction, which left one or two streams for another turn. And a transfer that took no time used a turn up.

| A run's worst wait, s: median and most | Real processes, 30 seeds | Simulator, 40 seeds |
| --- | --- | --- |
| 4184008 | 3.2 and 4.1 | |
| Before | 4.0 and 5.2 | 3.4 and 5.0 |
| Whole calls | 3.7 and 5.0 | 3.4 and 4.0 |
| And no turn lost to a short transfer | 3.5 and 4.6 | 3.1 and 4.0 |

So such an engine still waits longer than on 4184008. Letting suspects go first at each new loss changed nothing in the simulator, and was left out. The wait of 7.2 s that was once seen did not come again.

## The witness

It was adapted as [before](last-checks.md#the-witness): a state may run again if the gateway reports a move back to its process. On 5b41de63, 26 of 28 scenes pass. `exit-restarts` and `panic` fail as they did, for the number of processes that a bad request is tried on. On 7e4e54d1, which has both fixes, 25 pass. There `hang` also made three streams wait 23 s, which is `hung-call-holds-bystanders`.

## The runs of the scenes

| Commit | Seed | Scenes | Cores for each | Broken |
| --- | --: | --- | --: | --- |
| 605aeaa0 | 7347 | Six, with `resets`, `upgrade` and `balanced` | 2.5 | The old `wipe` |
| 605aeaa0 | 5813 | The other 13 | 1 | `refusals` |
| 605aeaa0 | 7347 | `resets` three times, `losses` and `heavy` | 0.4 | `step-once`, `reset`, `ends`, `five-seconds`, and `audit` for a wait of 5.5 s. `heavy` ran out of time |
| 605aeaa0 | 7347 | The new `disks` | Under 2 | None |
| 605aeaa0 | 5813 | `unlucky` | 3 | None |
| ff0bc0b4 | 9462 | All | 1 | `ends`, `five-seconds` and `refusals`. Too few hidden resets were judged |
| ff0bc0b4 | 9462 | The eight that had failed, as a control | Under 2.5 | Five refusals in `unlucky`, and the rule's mistake |
| ff0bc0b4 | 9462 | `unlucky`, likewise | 5 | None |
| c464683f | 8231 | All | 2.5, shared with a test suite | `five-seconds` once, and 19 refusals |
| c464683f | 8231 | `long` and `unlucky`, as a control | 7 | None |
| c464683f | 8232 | All | 2.5 | None |
| c464683f | 8234 | All | 3.5 | None |
| 8e40fd22 | 8341 | All | 2 | Two refusals |
| 8e40fd22 | 8342 | All | 2 | None |
| 8e40fd22 | 8343 | All | 2 | `step-once` once, `five-seconds` twice, and 31 refusals |

c464683f was judged with the mended rule. On it, two of three fresh seeds pass, with all 29 promises tried and the upgrade from 4184008. They had 40,659 requests and 812 faults, and the longest wait with no excuse was 2.5 s.

Seed 8231 stands as a failure. Its prompt of 129,572 tokens took 6.1 s longer than alone. But it was a quarter slower already before the kill, and its stages moved eight times for being slow. The refusals were all in `unlucky`, and began before any fault.

On 8e40fd22, on a busy host, one of three fresh seeds passes. They had 58,497 requests and 1,218 faults, and no wrong token. The repeated step is traced below. These are **untraced**, and had no control with more cores:

- **`refusals`, seeds 8341 and 8343.** All were in `unlucky`. The five that the reports print are 429s, within a second of the kill of three replicas.
- **`five-seconds`, seed 8343.** In `resets`, two requests with prompts of 20,000 tokens waited 5.96 and 5.67 s with no excuse. That scene had no failover.

## A resume just after a cut ran a step twice

In `gateways` with seed 8343, gateway/0 was cut off for 8 s from both replicas of stage 0, and from nothing else.

| Seconds after the cut healed | What the records and the log show |
| --: | --- |
| 0.007 | gateway/0 hears fake/r0/s0, and takes ten streams back from fake/r1/s0 |
| 0.212 | fake/r1/s0 steps position 36 of a stream of gateway/1 |
| 0.216 | That stream's client has hung up, and resumes at gateway/0 |
| 0.247 | fake/r0/s0 steps position 36 again |
| 0.986 | gateway/0 hears fake/r1/s0, which keeps the result for 4 s more |

The gateway heard the other stages throughout, so it counted the silence against the two holders. They kept their work only because neither had a peer that answered (`timedOut` in package health). The first to come back was that peer, so the other was given up at once. A resume's search does not ask a holder that is given up. TCP's timers would explain the second between the two links, but no packets were recorded.

The audit excuses a gateway's cut for only about a permit after its end, and so reported the step. This is the new known issue `resume-after-cut-redoes-step`. Its nearest kin, `mute-gateway-redoes-step` and `brief-cuts-redo-steps`, need cells or two cuts.

It is no regression since 0e11e2bb. The scripted test repeats one step there too, with the same verdicts at the same times, and none if both links come back together. Older commits were not tried. Nor was a fix: one could start a silent holder's time anew when its first peer returns, which would delay the failover if it is really lost.
