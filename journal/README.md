# The journal

Each entry records one design decision: the problem, what was tried, and what was measured. An entry describes the code as it was when it was written. [bugs/](bugs) has one entry for each bug.

## Start with these twenty

| To learn | Read |
| --- | --- |
| How a stage is replaced with no step run twice | [Failover that nobody notices](failover.md) |
| The four ways in which that promise still broke | [Steps that ran twice on healthy stages](takeover.md) |
| What stages keep so that a resume repeats no step | [A resume goes forward](a-resume-goes-forward.md) |
| Why a wrong decision can cost only time | [Safety apart from policy](policy.md) |
| How a gateway tells a machine's loss from its own fault | [Witnesses](witnesses.md) |
| Why verdicts on a lost zone were slow | [A silent machine is one fact](silence-is-one-fact.md) |
| How a machine that computes wrongly is found | [A book of answers in place of votes](book-of-answers.md) |
| How copies of state share the network with tokens | [Pacing copies](pacing-copies.md) |
| What admission keeps free | [Room for a loss](room-for-a-loss.md) |
| What a zone's loss costs behind proxies | [What a zone's crowd of resumes costs](a-zones-crowd.md) |
| How a gateway's costs stop growing with the fleet | [Dividing the fleet into cells](dividing-into-cells.md) |
| How a fleet comes back when all of it is killed | [A restart of everything](a-restart-of-everything.md) |
| Why etcd's own leases are not used | [Leases from guarded writes](directory-leases.md) |
| How streams go on with no directory | [Leases that a jury extends](jury.md) |
| How stock clients survive a gateway's loss | [The proxy](proxy.md) |
| How a real engine gives the same bits in any batch | [Exact answers on llama.cpp](llama-cpp-exactness.md) |
| How rare interleavings are tested | [The simulator](simulator.md) |
| How a step that ran twice would be noticed | [The record and its checker](checker.md) |
| What a step costs, and why | [The cost of a step](cost-of-a-step.md) |
| What limits 2,000 stages and 100,000 streams | [Where the time goes at full size](where-the-time-goes-4.md) |

[One table](goals-since-ea9b975e.md) has every goal since the last release, met or missed. All entries follow, by subject.

## The protocol

- [Reliable sessions under the protocol](sessions.md)
- [Failover that nobody notices](failover.md)
- [Safety apart from policy](policy.md)
- [A stage's safety apart from its scheduler](scheduler.md)
- [Steps that ran twice on healthy stages](takeover.md)
- [Logs that outweigh the state](large-logs.md)
- [Ending a drain whose time is up](flushing-halts.md)
- [A resume goes forward](a-resume-goes-forward.md)
- [A binding's named states, and the fresh seeds after them](a-bindings-states.md)
- [Several tokens in a pass](several-tokens-a-pass.md)
- [The goals of the GGUF engine, one by one](goals-of-gguf.md)
- [Keeping an inexact model's notes at the first stage](notes-at-the-first-stage.md)
- [Evidence of an exit, and handshakes that cannot be relayed](evidence-of-exit.md)
- [The data plane: one system call each way, and nothing held while idle](data-plane.md)
- [Hooks that cannot deadlock a gateway](hooks.md)
- [Calls on endpoints](endpoint-calls.md)
- [A node's lock, and a gateway's cores](the-lock.md)

## Noticing failures

- [Witnesses](witnesses.md)
- [One timeout, and machines that report their own sickness](one-timeout.md)
- [Failover storms on a starved machine](overload.md)
- [Many machines](many-machines.md)
- [Finding a machine that computes wrongly](checks.md)
- [Unidentified weights, and warming up](weights-and-warm-up.md)
- [Slow calls, and four strikes](strikes.md)
- [Why kills and bad requests cannot always be told apart](kills-and-bad-requests.md)
- [Checking an engine that gets no made-up input](checks-on-real-input.md)
- [Trusting cached state up to its maker's last check](trusting-cached-state.md)
- [Zones that slow down, flap or fail in turn](troubled-zones.md)
- [Judging a bad request by evidence](evidence.md)
- [Seeing a large process exit at once](quick-exits.md)
- [A fleet in which everything is late](a-late-fleet.md)
- [A silent machine is one fact](silence-is-one-fact.md)
- [Verdicts under a crowd](verdicts-under-a-crowd.md)
- [A whole zone's loss: streams before copies](streams-before-copies.md)
- [What a zone's crowd of resumes costs](a-zones-crowd.md)
- [A zone's last streams](a-zones-last-streams.md)
- [Work on a slow machine](slow-heirs.md)
- [Leaving a slow machine](leaving-a-slow-machine.md)
- [An heir's inputs come from the slow machine too](an-heirs-inputs.md)
- [Telling a frozen engine from a slow one](frozen-engines.md)

## Copies, memory and admission

- [Pacing copies by their own delay](pacing-copies.md)
- [Why a large loss collapsed, and what stopped it](large-losses.md)
- [Judging the rule on exposure in seeded runs](long-histories.md)
- [Preemption in place of paging](preemption.md)
- [Memory against what is held](memory.md)
- [One store for standbys, finished turns and paged generations](store.md)
- [The store and its neighbours](store-and-neighbours.md)
- [One store process for each machine](store-for-each-machine.md)
- [What is stored, shared and charged](reuse.md)
- [Admission by predicted wait, and trials for poison](admission-and-poison.md)
- [Admission by a prompt's size](admission-by-size.md)
- [Cells, or the ring](cells.md)
- [One list of copies](one-list-of-copies.md)
- [Room for a loss](room-for-a-loss.md)
- [A zone's loss, with the redesigns together](zone-loss.md)
- [Placing by zone and by speed](placing-by-zone-and-speed.md)
- [Saving a preempted generation's state](saved-victims.md)
- [Preempting a generation at rest](preempting-at-rest.md)
- [Large state, and conversations between turns](catching-up.md)
- [Dividing the fleet into cells](dividing-into-cells.md)
- [Second faults, and what no copy can cover](second-faults.md)
- [What fresh seeds found](fresh-seeds.md)
- [Tiers](tiers.md)
- [Running nearly full](running-nearly-full.md)
- [Streams share a prefix's memory](shared-prefixes.md)
- [Keeping batches under churn](batches-under-churn.md)
- [Copies at the network's rate](copies-at-the-networks-rate.md)
- [Standbys that keep level with a device](level-standbys.md)
- [A kill in a long prompt](a-kill-in-a-long-prompt.md)
- [What real sizes still miss](what-real-sizes-still-miss.md)
- [Real sizes, goal by goal](real-sizes-goal-by-goal.md)
- [Real sizes on separate machines](real-sizes-on-machines.md)
- [The cost of a byte](cost-of-a-byte.md)
- [A stream that waits after a loss keeps its place in line](a-victims-place-in-line.md)
- [Overload costs only the excess](overload-costs-the-excess.md)
- [A burst waits](a-burst-waits.md)
- [Choices are admitted together](choices-are-admitted-together.md)
- [The need of each stage](need-of-each-stage.md)
- [One pool for all stages](one-pool.md)
- [Short routes](short-routes.md)

## The directory

- [Leases from guarded writes, batched by relays](directory-leases.md)
- [The reaper counts only while it hears the fleet](reaper-and-a-silent-fleet.md)
- [Members that do not guess](members-that-do-not-guess.md)
- [Changing the members, and running out of room](directory-members.md)
- [A member does not trust its disk](directory-disks.md)
- [Why three of the directory's known issues have no fix](directory-limits.md)
- [The idle cost of leases](directory-idle.md)
- [Routine work on an operator's etcd](upkeep-of-your-own-etcd.md)
- [A name server's trouble](name-servers.md)
- [Leases that a jury extends](jury.md)
- [Ending a stream that may run beside its resume](both-sides-of-a-partition.md)
- [Starting with no directory, and meeting a second one](guests.md)
- [Standing in line for a name](standing-in-line.md)
- [Batching claims, and seating a jury once](batching-claims.md)
- [Directory events as differences](directory-events.md)
- [One deal of cells](one-deal-of-cells.md)
- [A cold start under load](a-cold-start-under-load.md)
- [A restart of everything](a-restart-of-everything.md)
- [Cursors name their cells](cursors-name-their-cells.md)
- [Keeping a guest from delivering its old epoch's results](results-of-an-old-epoch.md)

## HTTP and resumes

- [Hiding a gateway's loss from stock clients](proxy.md)
- [Signed cursors, and a drain that hands streams off](cursors-and-hand-off.md)
- [A crowd of resumes](crowd-of-resumes.md)
- [Passing resumes on through the cluster's transport](tunnels-for-resumes.md)
- [Stop strings that survive a resume](stop-strings.md)
- [Bounding what HTTP clients can hold](http-limits.md)
- [A flooded gateway](flooded-gateway.md)
- [One writer for many streams](shared-writers.md)
- [Sharing connections and body memory among keys](sharing-the-http-layer.md)
- [Timing out long requests in HAProxy](load-balancer.md)
- [A cheaper way through the proxy](front-door.md)
- [When a resume's search may end](searches.md)
- [What a resume waits for](verdicts-for-resumes.md)
- [Retries name their cell](retries-name-their-cell.md)
- [Noticing a silent gateway](noticing-a-silent-gateway.md)
- [A slow gateway](a-slow-gateway.md)
- [Moves that pay](moves-that-pay.md)
- [Telling a cursor's age when wall clocks differ](wall-clocks.md)

## Models and engines

- [The two models](models.md)
- [Engines in other processes](engines.md)
- [An engine's processes](an-engines-processes.md)
- [The model owns the meaning of a request](meaning-of-a-request.md)
- [The Llama engine](the-llama-engine.md)
- [A trained model, by its name](a-trained-model.md)
- [Exact batches in the Llama engine](exact-batches.md)
- [Shared memory for engines in other processes](shared-memory.md)
- [Threads and processors in the Llama engine's version](threads-and-processors.md)
- [A book of answers in place of votes](book-of-answers.md)
- [Refusing an engine whose state cannot be moved](engines-that-break-the-contract.md)
- [An engine on llama.cpp](llama-cpp-engine.md)
- [Exact answers on llama.cpp, at no cost in speed](llama-cpp-exactness.md)

## Operations

- [What operators see, and who else can](operator-surfaces.md)
- [What `status` and the live page know, and where they get it](live-page-truth.md)
- [A stage is ready when a gateway can use it](ready-means-usable.md)
- [Usage records](usage-records.md)
- [The supervisor behind `baton up`](supervisor.md)
- [What a node's surroundings can do to it](surroundings.md)
- [What baton assumes about other systems](assumptions.md)
- [Changing API keys](changing-api-keys.md)
- [Changing the cluster's key](changing-the-cluster-key.md)
- [Cordons and shares that need no restart](live-control.md)
- [The Helm chart](helm-chart.md)
- [Traces by OpenTelemetry, and counting tokens](telemetry.md)
- [Showing where the time goes](timesheets.md)
- [The goals of a fleet that balances itself, one by one](goals-of-the-fleet.md)

## Checking the promises

- [The simulator, and what it found](simulator.md)
- [The record and its checker](checker.md)
- [One judge outside the product, and one inside](one-judge.md)
- [Checking every token of a long run](checking-every-token.md)
- [Checking the promises from outside](promise-check.md)
- [The second check of the promises](promise-check-2.md)
- [The third check of the promises](promise-check-3.md)
- [The fourth check of the promises](promise-check-4.md)
- [The scenes that broke promises](three-scenes.md)
- [Checking the tests that a redesign changed](checking-changed-tests.md)
- [Tests on a busy machine](tests-on-a-busy-machine.md)
- [Four scripted tests that turn on their seeds](tests-that-turn-on-a-seed.md)
- [The fifth check of the promises](promise-check-5.md)
- [The sixth check of the promises](promise-check-6.md)
- [The seventh check of the promises](promise-check-7.md)
- [The eighth check of the promises](promise-check-8.md)
- [The ninth check of the promises](promise-check-9.md)
- [An outside check of the first redesigns after ea9b975e](promise-check-10.md)
- [An outside check of the book, shared prefixes, the queue and transcripts](promise-check-11.md)
- [An outside check of drafts, restarts and refusals](promise-check-12.md)
- [Every scene, profile and case on the release's code](promise-check-13.md)
- [The policy's mutants leave CI](policy-mutants-leave-ci.md)
- [The last checks](last-checks.md), [those of the fixes since 95bd87c2](checks-after-95bd87c2.md), and [fresh seeds since ea9b975e](checks-after-ea9b975e.md)

## Measurements

- [The cost of a step](cost-of-a-step.md)
- [How near the runtime is to the floor at a real chat speed](floor-of-a-hop.md)
- [What the bug fixes cost together](cost-of-the-fixes.md)
- [A fair comparison with the libraries](comparing-with-libraries.md)
- [What baton bench sends, once prefixes are reused](bench-prompts.md)
- [Figures of the first release](first-release-figures.md)
- [The fleet runs that the manual of 24fc50b reported](fleet-runs.md)
- [The rebuilt policy on separate machines](separate-machines.md)
- [Measuring Dynamo and Ray Serve](comparing-with-serving-systems.md)
- [Calls, windows and copies at a real model's sizes](real-sizes.md)
- [2,000 stages and 100,000 streams](full-size-run.md)
- [Where the time goes at full size: release ea9b975e](where-the-time-goes-ea9b975e.md)
- [Where the time goes at full size: the second table](where-the-time-goes-2.md)
- [Where the time goes at full size: the third table, and twice the load](where-the-time-goes-3.md)
- [Where the time goes at full size: the fourth table](where-the-time-goes-4.md)
- [Figures of earlier commits](earlier-figures.md)
- [The goals, and what was measured](last-measurements.md)
- [What the missed goals are made of](tracing-the-misses.md)
- [The last run of the cases](last-cases.md)
- [What became of the bugs of 95bd87c2](bugs-of-95bd87c2.md)
- [The tests that their fixes changed](checking-changed-tests-2.md)
- [Checking the tests that were changed, a third time](checking-changed-tests-3.md)
- [Checking the tests that were changed, a fourth time](checking-changed-tests-4.md)
- [Timed in turn with release ea9b975e](in-turn-with-ea9b975e.md)
- [Timing each interface](timing-each-interface.md)
- [Checking the tests that were changed, a fifth time](checking-changed-tests-5.md)
- [Checking the tests that were changed, a sixth time](checking-changed-tests-6.md)

## The code and the manual

- [What each mechanism gains by itself](mechanisms.md)
- [Looking for mechanisms to delete](simplifying.md)
- [What the redesigns deleted and added](size.md)
- [Folders by part, and a manual by task](layout-and-manual.md)
- [Thresholds that left the manual](thresholds-that-left-the-manual.md)
- [A manual by reader](a-manual-by-reader.md)
- [A newcomer's trial](newcomer.md)
