# The goals of a fleet that balances itself, one by one

This is the product at 41b520a9. The burst, the cost and the blind reading were measured afresh, and the other figures are from the entries that they link. A test named here runs real processes, unless it says otherwise.

| Goal | Latest figure or test | What stands in the way of a miss |
| --- | --- | --- |
| Each stage has its own need, in metrics, `status` and the chart | `TestEachStageHasItsOwnNeed`. The chart has an autoscaler for each stage | |
| It counts demand and not attempts | 6.2 to 6.5 for four ways of retrying, where it was 3.7 to 120. That test is in the simulator. See [the need of each stage](need-of-each-stage.md) | |
| A pool comes within 10% of the best placement | 1,092 tokens a second against 1,095 by hand, in single runs of [one pool](one-pool.md). `TestAPoolSpreadsOutByCost` also checks `baton spare` | |
| A burst waits, and has its answer within 3 s | `TestABurstWaitsForRoomAndIsServed`, `TestASmallBurstOnASlowFleetIsServedByDefault` | |
| A stock load generator's burst completes | guidellm's 16 clients, prompts of 256, directly at a gateway with the default wait: 87 answers and no refusal from `baton-gguf`. The PyTorch engine gave 16 answers and 17 refusals | **Missed with the PyTorch engine on four cores.** The refusals are right: see [a burst waits](a-burst-waits.md#are-the-last-refusals-right) |
| A lasting overload is refused at once, and accepted streams pay nothing | The slowest 1% of extra waits are 20 to 23 ms, and were 20 to 26. See [a burst waits](a-burst-waits.md) | |
| A request that waits is refused if its gateway is lost | 429 within 2 s, [through a proxy](bugs/refusal-after-lost-reply-is-billed.md) | Not behind a load balancer or over 5 ms away. The proxy then has no shared connection on which to confirm, and must assume a bill |
| Routes are short, and standbys go far | 12 of 12 streams stay near. `TestStreamsStayNearAndTheirStandbysGoFar` | |
| The page, `status` and a trace say where the time goes | `TestASlowStageIsNamedOnThePageInTheStatusAndInTheMetrics`; `TestATraceNamesTheNetworkAsACause`, in one process | |
| That costs under 1% of a step's CPU | 0.5% of the fleet's CPU, and 0.7% with all the page's work. See below | |
| It costs nothing that grows with the fleet | So it is while nobody looks | **Missed while somebody does.** That gateway asks 128 stages a second at most, but sums them all: 0.11 to 0.14 s a round for 2,000 |
| The page is tested in a browser | `test/e2e/page*_test.go` drives Chromium, which CI installs | |
| Someone who has not seen the cause finds it from the page | Six of six. See below | |

## The cost of the timesheets

`baton up` ran 8 stages and 600 streams of the default model, with the page's state fetched every second. These are CPU profiles of 28 s, from one run on a busy host.

| Samples | In counting and answering | With the rest of the page | Of all |
| --- | --: | --: | --: |
| Stages | 0.19 s (0.3%) | | 58.5 s |
| The gateway | 0.12 s (1.7%) | 0.25 s (3.5%) | 7.05 s |
| Together | 0.5% | 0.7% | 65.6 s |

So the gateway's own share is over 1% while it is watched. It was 0.8 to 1.2% in [earlier runs](timesheets.md), and each such figure rests on a dozen samples.

## The page, read blind

Six fleets of real processes ran in network namespaces, under a closed loop. Each fault's place was drawn at random, and each page was pictured once, under a shuffled name. A model that knew the project and the four kinds of scene, but not the key, read them.

| Picture | Machines; stages; gateways | Cause | Read as |
| --- | --- | --- | --- |
| a | 4; 4 × 4; 3 | 15 ms each way on cedar's cable | The network of cedar |
| b | 6 in three zones; 6 × 3; 2 | Stage 0's calls take 30 ms, and not 2 | Stage 0 |
| c | 4; 4 × 4; 3 | gateway/0 shares a core with eight busy programs | gateway/0 is starved |
| d | 4; 4 × 4; 3 | Stage 1's calls take 30 ms | Stage 1 |
| e | 4; 4 × 4; 3 | None | Healthy |
| f | 6 in three zones; 6 × 3; 2 | 15 ms each way on ivy's cable | The network of ivy |

One thing confused it: engines that were busy 86 to 95% of the time, beside a stage that "would be 1% full". Both were right, since a call costs the same for one stream as for many. The line now says that its share is of full batches.
