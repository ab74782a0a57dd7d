# What became of the bugs of 95bd87c2

- **The release's 63 numbered bugs:** 33 fixed, 26 fixed in part, 1 no fix possible, 2 tried and failed, 1 not reached.
- **The 155 finds since:** 105 fixed, 33 fixed in part, 0 no fix possible, 3 tried and failed, 14 not reached.
- **Still open:** 67 rows of the README's [known issues](../README.md#known-issues), and 14 entries there with no test yet.

Model testers numbered the release's bugs, worst first. The later finds follow, open ones first. Many are further shapes of a numbered bug, or were caused by a fix, so several lines can leave the same row.

"Fixed in part" also covers a fix whose cost is a known issue. "Tried and failed" means that a fix was built, and not kept. "No fix possible" means that a second model failed to refute the argument. "Not reached" means that no fix was built.

| Bug | Subject | State | What remains in the README |
| --- | --- | --- | --- |
| **8.1** [flaky-loser-is-let-back-in](bugs/flaky-loser-is-let-back-in.md), [two-losers-outvote-three](bugs/two-losers-outvote-three.md), [one-process-outvotes-three](bugs/one-process-outvotes-three.md), [flaky-machine-replaces-sound-one](bugs/flaky-machine-replaces-sound-one.md), [silent-peers-admit-newcomer](bugs/silent-peers-admit-newcomer.md) | A kill or pause let a shut-out machine back in, or shut sound ones out | fixed in part | `wrong-pair-outvotes-remnant`, `wrong-engine-takes-sound-name`, `loser-outlasts-its-witnesses`, `unchecked-engine-replaces-sound-one` |
| **8.2** [slow-spell-stops-checks](bugs/slow-spell-stops-checks.md), [many-moves-hide-wrong-machine](bugs/many-moves-hide-wrong-machine.md) | A slow spell stopped a machine's checks, and a stream forgot a wrong machine | fixed | |
| **8.3** [llama-sidecar-changes-penalties](bugs/llama-sidecar-changes-penalties.md) | A shared Llama sidecar changed tokens | fixed | |
| **8.4** [relayed-stream-keeps-callers-prompt](bugs/relayed-stream-keeps-callers-prompt.md) | A relayed stream answered another prompt | fixed | |
| **8.5** [stopped-spare-loses-state](bugs/stopped-spare-loses-state.md), [long-name-move-loses-state](bugs/long-name-move-loses-state.md) | A move lost a service's state | fixed | |
| **8.6** [move-reruns-calls](bugs/move-reruns-calls.md), [paused-counter-counts-twice](bugs/paused-counter-counts-twice.md) | A move ran calls twice | fixed | |
| **8.7** [live-gzip-loses-usage](bugs/live-gzip-loses-usage.md), [full-disk-exit-does-not-wait](bugs/full-disk-exit-does-not-wait.md), [usage-skips-gzipped-jsonl](bugs/usage-skips-gzipped-jsonl.md) | Usage was lost in silence | fixed in part | `folder-move-loses-finished-file` |
| **8.8** [replaced-key-leaves-the-bill](bugs/replaced-key-leaves-the-bill.md), [proxy-drops-ticket](bugs/proxy-drops-ticket.md), [key-change-bills-ticket-twice](bugs/key-change-bills-ticket-twice.md) | A request was billed to the wrong key, or twice | fixed in part | `wipe-bills-ticket-twice`, no test yet |
| **8.9** [reset-drops-cordon](bugs/reset-drops-cordon.md) | Confirmed cordons and shares were lost | fixed | |
| **8.10** [full-disk-drops-history](bugs/full-disk-drops-history.md), [restart-drops-incidents](bugs/restart-drops-incidents.md) | Traces and incidents were lost | fixed | |
| **8.11** [new-proxy-ignores-shares](bugs/new-proxy-ignores-shares.md) | A version at 0% answered chats and counted tokens | fixed | |
| **8.12** [empty-members-grant-held-names](bugs/empty-members-grant-held-names.md), [snapshot-gives-name-back](bugs/snapshot-gives-name-back.md) | Members with empty or old disks gave out held names | fixed in part | `snapshot-with-no-gateway-grants-name` |
| **9.1** [late-proxy-resume-redoes-steps](bugs/late-proxy-resume-redoes-steps.md), [drain-drops-promised-results](bugs/drain-drops-promised-results.md), [gateway-timeout-redoes-steps](bugs/gateway-timeout-redoes-steps.md), [full-holder-declines-resume](bugs/full-holder-declines-resume.md), [halt-and-resume-redo-step](bugs/halt-and-resume-redo-step.md), [halt-and-late-resume-redo-step](bugs/halt-and-late-resume-redo-step.md) | Healthy stages dropped results that a resume needed | fixed in part | `halt-loses-large-results`, `restart-loses-left-results` |
| **9.2** [dead-links-redo-steps](bugs/dead-links-redo-steps.md), [inexact-resume-redoes-middle-stage](bugs/inexact-resume-redoes-middle-stage.md) | They also did when links died, or notes were lost | fixed in part | `stage-of-other-gateway-redoes-step` |
| **9.3** [pause-in-close-starts-late-steps](bugs/pause-in-close-starts-late-steps.md) | A stage that woke started steps that its heirs had run | fixed | |
| **9.4** [flood-redoes-relayed-steps](bugs/flood-redoes-relayed-steps.md) | A late gateway gave up other cells and healthy stages | fixed | |
| **9.5** [healed-stage-is-given-up](bugs/healed-stage-is-given-up.md) | A stage was given up after its cut had healed | fixed | |
| **9.6** [zone-cut-redoes-steps](bugs/zone-cut-redoes-steps.md), [brief-cuts-redo-steps](bugs/brief-cuts-redo-steps.md), [thin-cable-redoes-steps](bugs/thin-cable-redoes-steps.md) | A gateway that was cut off gave up healthy stages. Fixes for thin links, and for a zone's steps in flight, were built and failed | fixed in part | `thin-cable-redoes-steps`, `cut-off-zone-redoes-step` |
| **9.7** [resume-skips-late-heir](bugs/resume-skips-late-heir.md), [resume-ignores-guest](bugs/resume-ignores-guest.md), [stream-runs-beside-resume](bugs/stream-runs-beside-resume.md) | A resume missed a healthy holder | fixed | |
| **9.8** [lost-acceptance-redoes-steps](bugs/lost-acceptance-redoes-steps.md), [haproxy-reruns-whole-reply](bugs/haproxy-reruns-whole-reply.md), [unanswered-relay-starts-afresh](bugs/unanswered-relay-starts-afresh.md) | A request that got no answer started afresh | fixed | |
| **9.9** [restored-copy-redoes-steps](bugs/restored-copy-redoes-steps.md), [start-again-redoes-steps](bugs/start-again-redoes-steps.md) | Restoring the directory, or starting it again, repeated steps | fixed in part | no test yet |
| **9.10** [split-stream-runs-beside-resume](bugs/split-stream-runs-beside-resume.md) | In a split, a stream ran beside its resume | fixed in part | `split-runs-stream-twice` |
| **9.11** [guest-delivers-old-epochs-result](bugs/guest-delivers-old-epochs-result.md) | A guest delivers results of an epoch that has a successor. The first fix that was built ran steps twice | fixed later | |
| **9.12** [conviction-redoes-earlier-stages](bugs/conviction-redoes-earlier-stages.md) | A conviction repeated steps at the sound stages before it | fixed in part | `conviction-redoes-preempted-prompt` |
| **10.1** [placeholder-becomes-key](bugs/placeholder-becomes-key.md), [two-word-heading-stops-revocation](bugs/two-word-heading-stops-revocation.md), [short-key-passes-for-heading](bugs/short-key-passes-for-heading.md) | Placeholders and headings were keys, or stopped a revocation | fixed in part | `capitals-pass-for-key` |
| **10.2** [unread-token-lists-exhaust-gateway](bugs/unread-token-lists-exhaust-gateway.md), [echoed-metadata-exhausts-gateway](bugs/echoed-metadata-exhausts-gateway.md), [whole-replies-exhaust-proxy](bugs/whole-replies-exhaust-proxy.md) | A few small requests took a gigabyte | fixed | |
| **10.3** [paced-reader-is-not-billed](bugs/paced-reader-is-not-billed.md), [unbilled-twin-makes-prompt-cached](bugs/unbilled-twin-makes-prompt-cached.md), [spent-cursor-runs-for-free](bugs/spent-cursor-runs-for-free.md) | A client got work that was not billed | fixed | |
| **10.4** [one-keys-streams-shut-out-proxy](bugs/one-keys-streams-shut-out-proxy.md), [respelt-key-takes-all-of-proxy](bugs/respelt-key-takes-all-of-proxy.md), [balancer-passes-shared-connection](bugs/balancer-passes-shared-connection.md) | One key shut others out, or passed the balancer's rules | fixed | |
| **10.5** [gateway-keeps-other-clusters-stage](bugs/gateway-keeps-other-clusters-stage.md) | A gateway used another cluster's stages | fixed | |
| **10.6** [replayed-hello-shuts-directory](bugs/replayed-hello-shuts-directory.md) | A process with no key shut connections out of the directory | fixed | |
| **10.7** [client-merges-binary-salts](bugs/client-merges-binary-salts.md) | The Go client merged different salts | fixed | |
| **10.8** [store-is-in-the-clear](bugs/store-is-in-the-clear.md) | Users' state was written to disk in the clear | fixed | |
| **11.1** [notes-flood-heirs-link](bugs/notes-flood-heirs-link.md), [resume-after-preemption-lacks-logprobs](bugs/resume-after-preemption-lacks-logprobs.md) | An inexact model's `logprobs` failed requests after a kill or a preemption | fixed | |
| **11.2** [cut-machine-holds-its-streams](bugs/cut-machine-holds-its-streams.md), [idle-gateway-accepts-without-stage](bugs/idle-gateway-accepts-without-stage.md) | A cut-off gateway kept its streams, and an idle one accepted work with no stage | fixed | |
| **11.3** [cell-keeps-stage-on-one-machine](bugs/cell-keeps-stage-on-one-machine.md) | A cell had a whole stage on one machine | fixed | |
| **11.4** [cordon-misses-guest-gateway](bugs/cordon-misses-guest-gateway.md) | `drain`, `cordon` and `share` reported a success that was not so | fixed in part | `cordon-forgets-paused-host` |
| **11.5** [cell-loses-its-jury](bugs/cell-loses-its-jury.md), [split-side-never-serves](bugs/split-side-never-serves.md) | With no directory, the loss of a few gateways ended healthy leases | fixed in part | `cell-loses-its-jury`, `new-node-loses-name-in-outage` |
| **11.6** [split-side-never-serves](bugs/split-side-never-serves.md) | Nodes that could serve as guests did not | fixed in part | `last-gateway-waits-for-silent-stage`, `nameless-gateway-never-visits` |
| **11.7** [dead-build-bars-new-stages](bugs/dead-build-bars-new-stages.md), [leftover-guest-hides-new-stages](bugs/leftover-guest-hides-new-stages.md), [replace-leaves-listed-guest](bugs/replace-leaves-listed-guest.md), [first-probe-needs-directory](bugs/first-probe-needs-directory.md) | A dead build or a leftover guest kept new stages out | fixed in part | `replace-leaves-new-guest` |
| **11.8** [next-cordon-refuses-requests](bugs/next-cordon-refuses-requests.md), [cordon-shuns-whole-balancer](bugs/cordon-shuns-whole-balancer.md) | A cordon got requests refused behind a balancer | fixed | |
| **11.9** [batch-log-stalls-priority](bugs/batch-log-stalls-priority.md), [batch-logprobs-lock-out-priority](bugs/batch-logprobs-lock-out-priority.md), [haproxy-cuts-preempted-batch-stream](bugs/haproxy-cuts-preempted-batch-stream.md) | Batch work held up priority work, and the balancer cut it | fixed | |
| **11.10** [second-lost-relay-fails-long-prompt](bugs/second-lost-relay-fails-long-prompt.md), [takeover-of-cell-is-forgotten](bugs/takeover-of-cell-is-forgotten.md), [large-request-misses-other-cell](bugs/large-request-misses-other-cell.md) | Between cells, prompts failed and requests that fitted were refused | fixed | |
| **11.11** [killed-mover-blocks-successors](bugs/killed-mover-blocks-successors.md), [paused-mover-hangs](bugs/paused-mover-hangs.md), [large-state-move-loses-lease](bugs/large-state-move-loses-lease.md), [tunnel-sends-from-two-goroutines](bugs/tunnel-sends-from-two-goroutines.md), [loopback-url-strands-resumes](bugs/loopback-url-strands-resumes.md) | Moves hung, and tunnels broke the transport's contract | fixed | |
| **11.12** [wrong-machine-bars-good-prompts](bugs/wrong-machine-bars-good-prompts.md), [modeltest-passes-what-fleet-shuts-out](bugs/modeltest-passes-what-fleet-shuts-out.md) | A wrong machine got good prompts barred, and `modeltest` passed a bad engine | fixed | |
| **11.13** [bystander-ends-with-bad-request](bugs/bystander-ends-with-bad-request.md), [copies-empty-a-stage](bugs/copies-empty-a-stage.md), [two-kills-strand-request](bugs/two-kills-strand-request.md), [late-crash-ends-many](bugs/late-crash-ends-many.md), [hung-call-fails-bystanders](bugs/hung-call-fails-bystanders.md) | Requests that crash or hang an engine. Fixes for late crashes and hung calls were built and failed. The fix for two kills widened `bad-request-ends-two-replicas` | fixed in part | `late-crash-ends-many`, `kills-end-request`, `hung-call-holds-bystanders`, `two-kills-hold-request`, `copies-end-a-fifth`, `bad-request-ends-two-replicas` |
| **11.14** [halt-and-late-resume-redo-step](bugs/halt-and-late-resume-redo-step.md) | A halt's stay and a hung call together stall streams. The fix repeated steps, and was taken back | tried and failed | `halt-and-hung-call-stall` |
| **11.15** [stores-cost-directory-its-quorum](bugs/stores-cost-directory-its-quorum.md) | Stores on a member's disk cost the directory its quorum | fixed | |
| **12.1** [burst-overbooks-prompts](bugs/burst-overbooks-prompts.md), [burst-overfills-shared-cores](bugs/burst-overfills-shared-cores.md) | A burst was admitted many times over | fixed in part | `late-burst-overbooks`, no test yet |
| **12.2** [paused-gateway-waits-long-at-peak](bugs/paused-gateway-waits-long-at-peak.md) | At peak, a gateway's pause costs its streams over 5 s. One cause is gone, but the case still waits 10.6 s | fixed in part | `paused-gateway-waits-long-at-peak` |
| **12.3** [kill-before-held-first-token](bugs/kill-before-held-first-token.md), [slow-disk-delays-failover](bugs/slow-disk-delays-failover.md), [kill-during-standbys-long-call](bugs/kill-during-standbys-long-call.md), [import-error-costs-rebuild](bugs/import-error-costs-rebuild.md), [full-memory-drops-standby](bugs/full-memory-drops-standby.md) | A kill before the copy cost 15 s. Fixes for slow disks and long calls were built and taken back | fixed in part | `kill-before-held-first-token`, `slow-disk-delays-failover`, `kill-during-standbys-long-call`, `import-error-costs-rebuild`, `full-memory-drops-standby` |
| **12.4** [preempted-streams-thrash](bugs/preempted-streams-thrash.md), [resume-drops-saved-victim](bugs/resume-drops-saved-victim.md), [preempted-stream-waits](bugs/preempted-stream-waits.md) | Streams that preempted each other waited 18 to 55 s | fixed in part | `preempted-stream-waits` |
| **12.5** [outage-rebuilds-every-stream](bugs/outage-rebuilds-every-stream.md), [sticking-holders-add-up](bugs/sticking-holders-add-up.md), [hung-parser-holds-others](bugs/hung-parser-holds-others.md), [resumes-wait-for-tokenizer](bugs/resumes-wait-for-tokenizer.md) | Waits after outages, and for long calls, parsers and tokenizers. A fix was built for each but the last | tried and failed | `outage-rebuilds-every-stream`, `sticking-holders-add-up`, `hung-parser-holds-replies`, `resumes-wait-for-tokenizer` |
| **12.6** | Untraced waits and refusals in [`make promises`](promise-check-8.md), in long histories and at [2,000 stages](full-size-run.md) | not reached | no test yet |
| **13.1** [repeated-prompt-needs-no-replica](bugs/repeated-prompt-needs-no-replica.md), [figure-asks-for-no-peer](bugs/figure-asks-for-no-peer.md), [refusals-add-no-replica](bugs/refusals-add-no-replica.md) | The figure to scale on asked for too few replicas | fixed | |
| **13.2** [gateway-unit-cannot-run-llama](bugs/gateway-unit-cannot-run-llama.md), [gateway-unit-cannot-keep-usage](bugs/gateway-unit-cannot-keep-usage.md), [otel-variable-stops-gateway](bugs/otel-variable-stops-gateway.md), [cordon-blocks-node-drain](bugs/cordon-blocks-node-drain.md), [up-fails-on-old-cordon](bugs/up-fails-on-old-cordon.md) | Shipped files and documented settings kept a node from starting or leaving | fixed | |
| **13.3** [resumed-wait-escapes-alert](bugs/resumed-wait-escapes-alert.md), [survived-cut-pages-failures](bugs/survived-cut-pages-failures.md), [canary-fires-too-few-replicas](bugs/canary-fires-too-few-replicas.md), [short-answers-fire-exposed-alert](bugs/short-answers-fire-exposed-alert.md) | Alerts missed a wait, and fired when all was well | fixed | |
| **13.4** [page-ignores-cordons](bugs/page-ignores-cordons.md), [page-misreads-outages](bugs/page-misreads-outages.md) | The live page ignored cordons, guests and a lost quorum, and blamed healthy processes | fixed in part | `page-misses-stages-that-are-back` |
| **13.5** [llama-offline-cache-splits-version](bugs/llama-offline-cache-splits-version.md), [llama-cached-model-needs-hub](bugs/llama-cached-model-needs-hub.md), [tokenize-blanks-special-tokens](bugs/tokenize-blanks-special-tokens.md) | One commit of a model became two versions, or needed the Hub | fixed in part | `llama-cache-lacks-further-template` |
| **13.6** [raised-share-loses-conversations](bugs/raised-share-loses-conversations.md), [resume-of-stopped-stream-rebuilds](bugs/resume-of-stopped-stream-rebuilds.md) | Raising a share moved conversations away, and a stopped stream's resume rebuilt | fixed in part | `raised-share-takes-remainder` |
| **13.7** | The documents contradicted each other | fixed | |
| **14.1** [audit-excuses-tiny-cut](bugs/audit-excuses-tiny-cut.md), [audit-misses-resumed-wait](bugs/audit-misses-resumed-wait.md), [audit-passes-cut-record](bugs/audit-passes-cut-record.md) | `baton audit` passed runs that broke promises | fixed in part | `audit-misses-late-step`, `audit-misses-repeated-request`, `audit-splits-resumed-wait`, `audit-excuses-gateways-cut` |
| **14.2** [tests-became-laxer](bugs/tests-became-laxer.md) | Tests had become laxer. Some still wait for juries, or have chosen seeds | fixed in part | no test yet |
| **14.3** [tests-fail-by-chance](bugs/tests-fail-by-chance.md) | Seeds and tests failed by chance. Starved tests still fail, and so do some seeds of known issues | fixed in part | |
| [gateway-misses-restarted-stages](bugs/gateway-misses-restarted-stages.md) | A gateway that lacks the directory misses stages that restart | not reached | `gateway-misses-restarted-stages` |
| [late-results-stay-longer](bugs/late-results-stay-longer.md) | Results that arrive late stay past their limit | not reached | `late-results-stay-longer` |
| [nameless-gateway-never-visits](bugs/nameless-gateway-never-visits.md) | A gateway with no name never becomes a guest | not reached | `nameless-gateway-never-visits` |
| [plain-conversations-change-version](bugs/plain-conversations-change-version.md) | Conversations of plain prompts change version at another proxy | not reached | `plain-conversations-change-version` |
| [refusal-after-lost-reply-is-billed](bugs/refusal-after-lost-reply-is-billed.md) | The proxy can refuse a request that is billed | not reached | `refusal-after-lost-reply-is-billed` |
| [relayed-streams-each-keep-document](bugs/relayed-streams-each-keep-document.md) | Relayed streams of one document each count it | not reached | `relayed-streams-each-keep-document` |
| [woken-gateway-keeps-state](bugs/woken-gateway-keeps-state.md) | A woken gateway's old state stayed for 11 s | not reached | no test yet |
| [Fresh seeds](checks-after-95bd87c2.md#fresh-seeds) | 18 seeds repeat a step, stall or fail a request, or pass a memory limit | not reached | no test yet |
| [The scene `long`](checks-after-95bd87c2.md#make-promises) | A kill delays a very long prompt's first token by 5 to 9 s | not reached | no test yet |
| A ticket in a drain | A ticket's tries through the proxy were once billed three times | not reached | no test yet |
| [Seed 48929](bugs/audit-excuses-tiny-cut.md) | An heir ran a step whose result its holder had kept | not reached | no test yet |
| A random history | A woken gateway did not recover from a wipe, pauses and stages' restarts | not reached | no test yet |
| `real-speed` | About 1% of requests were refused with no fault, in three of six runs of a related build | not reached | no test yet |
| Seed 71301 of `make promises` | A move made no progress for 45 s while the directory's disk stalled | not reached | no test yet |
| [conviction-redoes-steps](bugs/conviction-redoes-steps.md) | A conviction repeats steps at sound stages | tried and failed | `conviction-redoes-later-stages`, `conviction-redoes-preempted-prompt` |
| [last-gateway-waits-for-silent-stage](bugs/last-gateway-waits-for-silent-stage.md) | A gateway that has lost its jury waits for silent stages | tried and failed | `last-gateway-waits-for-silent-stage` |
| [lone-machine-waits-for-the-other](bugs/lone-machine-waits-for-the-other.md) | With no directory, a gateway waits for the only other machine | tried and failed | `lone-machine-waits-for-the-other` |
| [abandoned-try-fails-its-retry](bugs/abandoned-try-fails-its-retry.md) | An abandoned first try took the work back from its retry | fixed in part | `abandoned-try-fails-its-retry` |
| [capitals-pass-for-key](bugs/capitals-pass-for-key.md) | A heading in the form of a key was a working key | fixed in part | `capitals-pass-for-key` |
| [convict-wins-with-old-ruling](bugs/convict-wins-with-old-ruling.md) | A convicted machine's old ruling shut out a sound newcomer | fixed in part | `tie-loser-stays-out` |
| [cordon-forgets-paused-host](bugs/cordon-forgets-paused-host.md) | A wipe of the directory hid a paused host from a cordon | fixed in part | `cordon-forgets-paused-host` |
| [drain-misses-paused-host](bugs/drain-misses-paused-host.md) | A paused host was reported as drained | fixed in part | `cordon-forgets-paused-host` |
| [drain-trusts-unusable-new-peer](bugs/drain-trusts-unusable-new-peer.md) | A drain trusted a new peer that no gateway had admitted | fixed in part | `cordoned-gateway-vouches-for-peer` |
| [drain-with-no-directory-holds-resumes](bugs/drain-with-no-directory-holds-resumes.md) | With no directory, a stage with no lease held up resumes on the other machine | fixed in part | `lone-machine-waits-for-the-other` |
| [dropped-standby-frees-results](bugs/dropped-standby-frees-results.md) | A holder that had become a standby freed the results of its own steps | fixed in part | no test yet |
| [emptied-usage-file-loses-lines](bugs/emptied-usage-file-loses-lines.md) | Emptying a live usage file lost billed requests | fixed in part | `folder-move-loses-finished-file` |
| [folder-move-loses-finished-file](bugs/folder-move-loses-finished-file.md) | Moving a usage folder to another disk lost requests | fixed in part | `folder-move-loses-finished-file` |
| [full-stage-drops-results](bugs/full-stage-drops-results.md) | A full stage dropped results that a resume needed | fixed in part | `hang-ups-fill-diskless-stage` |
| [gateway-restart-gives-502](bugs/gateway-restart-gives-502.md) | A graceful restart of a gateway failed requests behind HAProxy | fixed in part | no test yet |
| [halt-and-gateway-restart-redo-steps](bugs/halt-and-gateway-restart-redo-steps.md) | A gateway's restart just after a halt lost the stage's results | fixed in part | `restart-loses-left-results`, `halt-and-hung-call-stall` |
| [idle-client-holds-drain](bugs/idle-client-holds-drain.md) | A client that had caught up held a drain for a minute | fixed in part | `idle-client-holds-drain` |
| [late-word-bills-cached-prefix](bugs/late-word-bills-cached-prefix.md) | A late word from a middle stage billed a cached prefix | fixed in part | `late-word-bills-work-as-cached` |
| [llama-cache-lacks-template](bugs/llama-cache-lacks-template.md) | With the Hub down, a cache with no chat template was another version | fixed in part | `llama-cache-lacks-further-template` |
| [lone-member-misses-late-damage](bugs/lone-member-misses-late-damage.md) | A stage's only process was compared with just one earlier answer | fixed in part | `brief-fault-bars-own-machine` |
| [long-prompts-get-new-refusals](bugs/long-prompts-get-new-refusals.md) | Streams of one long document filled a gateway | fixed in part | `relayed-streams-each-keep-document` |
| [lost-cell-refuses-retries](bugs/lost-cell-refuses-retries.md) | With no directory, a cell that had lost its gateways got all retries refused | fixed in part | `lost-cell-refuses-one-retry` |
| [lowered-share-moves-others](bugs/lowered-share-moves-others.md) | Lowering a share moved conversations between other versions | fixed in part | `raised-share-takes-remainder` |
| [moved-gateway-takes-other-fleet](bugs/moved-gateway-takes-other-fleet.md) | A gateway that had moved to another cluster later took its old fleet along | fixed in part | `moved-gateway-takes-other-fleet` |
| [new-gateway-admits-loser](bugs/new-gateway-admits-loser.md) | A new gateway admitted a loser before it had heard its peers | fixed in part | `loser-outlasts-its-witnesses` |
| [other-share-reshuffles-proxy-share](bugs/other-share-reshuffles-proxy-share.md) | A live share reshuffled a version with a configured share | fixed in part | `raised-share-takes-remainder` |
| [page-misses-stages-that-are-back](bugs/page-misses-stages-that-are-back.md) | After a power loss, the page missed stages that were back | fixed in part | `page-misses-stages-that-are-back` |
| [resume-behind-a-resume-redoes-steps](bugs/resume-behind-a-resume-redoes-steps.md) | A retry that was behind the proxy's own resume computed the answer again | fixed in part | `retry-behind-moved-resume-redoes-steps` |
| [retry-duels-at-proxy](bugs/retry-duels-at-proxy.md) | A retry through the proxy duelled with its first try | fixed in part | `abandoned-try-fails-its-retry` |
| [search-forgets-second-holder](bugs/search-forgets-second-holder.md) | A search kept only its best answer | fixed in part | `lost-heir-hides-drained-results` |
| [second-retry-loses-to-first](bugs/second-retry-loses-to-first.md) | A client's third try lost to its second | fixed in part | `abandoned-try-fails-its-retry` |
| [titled-placeholder-becomes-key](bugs/titled-placeholder-becomes-key.md) | Headings in capitalised words were working keys | fixed in part | `capitals-pass-for-key` |
| [wrong-engine-takes-sound-name](bugs/wrong-engine-takes-sound-name.md) | A faulty process took the place of a stage that had crashed | fixed in part | `wrong-engine-takes-sound-name`, `tie-loser-stays-out` |
| [wrong-pair-outvotes-one](bugs/wrong-pair-outvotes-one.md) | Two machines with one fault outvoted a sound one while the rest were away | fixed in part | `wrong-pair-outvotes-remnant`, `undecided-vote-stops-stage` |
| [wrong-pair-outvotes-remnant](bugs/wrong-pair-outvotes-remnant.md) | A wrong pair outvoted what was left of a fleet | fixed in part | `wrong-pair-outvotes-remnant`, `undecided-vote-stops-stage` |
| [zone-redoes-its-own-steps](bugs/zone-redoes-its-own-steps.md) | A zone that was cut off ran its own gateway's steps again | fixed in part | `cut-off-zone-redoes-step` |
| [absent-voter-has-a-say-for-too-long](bugs/absent-voter-has-a-say-for-too-long.md) | A vote waited for a voter that was back, or long dead | fixed | |
| [audit-misses-absent-stage-record](bugs/audit-misses-absent-stage-record.md) | The audit passed with a stage's record missing | fixed | |
| [batch-memory-refuses-priority](bugs/batch-memory-refuses-priority.md) | Batch streams got standard chats refused | fixed | |
| [batch-work-keeps-side-down](bugs/batch-work-keeps-side-down.md) | Batch work kept a side of a split from serving | fixed | |
| [cached-prefix-billed-as-computed](bugs/cached-prefix-billed-as-computed.md) | Positions that nobody had computed were billed as computed | fixed | |
| [call-in-flight-counts-all-inputs](bugs/call-in-flight-counts-all-inputs.md) | A resume preferred an heir that had hardly begun | fixed | |
| [canaries-hold-a-new-engine](bugs/canaries-hold-a-new-engine.md) | One error held a new, slow engine for 32 calls | fixed | |
| [canary-of-zeros-ends-fresh-stages](bugs/canary-of-zeros-ends-fresh-stages.md) | A canary of zeros ended stages that had not served yet | fixed | |
| [change-on-restored-directory-undoes-share](bugs/change-on-restored-directory-undoes-share.md) | A change on a restored directory took back later ones | fixed | |
| [copy-lags-long-calls](bugs/copy-lags-long-calls.md) | With long calls, a prompt's standby stayed short of its end | fixed | |
| [cordon-after-reset-drops-others](bugs/cordon-after-reset-drops-others.md) | A cordon just after a reset erased the earlier ones | fixed | |
| [cordon-after-start-again-drops-others](bugs/cordon-after-start-again-drops-others.md) | An early cordon at new addresses erased the others | fixed | |
| [cordon-misses-buffered-reply](bugs/cordon-misses-buffered-reply.md) | A cordon missed a reply in the kernel | fixed | |
| [cordon-outruns-balancer](bugs/cordon-outruns-balancer.md) | A cordon was confirmed while the load balancer still sent requests | fixed | |
| [cursor-secret-hangs-start](bugs/cursor-secret-hangs-start.md) | A hung disk kept a gateway from starting, for its cursor secret | fixed | |
| [cut-off-host-is-called-empty](bugs/cut-off-host-is-called-empty.md) | A host that was cut off was called empty | fixed | |
| [cut-spare-loses-state](bugs/cut-spare-loses-state.md) | A spare that was cut off from the directory in `Restore` lost the state | fixed | |
| [dead-bridge-redoes-step](bugs/dead-bridge-redoes-step.md) | A stage was given up behind a bridge that it no longer needed | fixed | |
| [dead-links-starve-resumes](bugs/dead-links-starve-resumes.md) | Machines that were lost in turn kept resumes waiting until they failed | fixed | |
| [drain-beside-frozen-gateway](bugs/drain-beside-frozen-gateway.md) | A draining gateway left while its streams were on their way back | fixed | |
| [drain-bills-waiting-request-twice](bugs/drain-bills-waiting-request-twice.md) | A drain billed a request twice if it had waited two minutes | fixed | |
| [drain-calls-cut-off-stage-host-drained](bugs/drain-calls-cut-off-stage-host-drained.md) | A cut-off host with only stages was called empty, and its zone drained | fixed | |
| [drain-counts-dead-peer](bugs/drain-counts-dead-peer.md) | `drain --host` took a dead peer for a replica | fixed | |
| [drain-erases-rulings](bugs/drain-erases-rulings.md) | An orderly restart let the losers back in | fixed | |
| [drain-in-outage-keeps-weights-out](bugs/drain-in-outage-keeps-weights-out.md) | A drain did not make way for other weights while the directory was down | fixed | |
| [drain-of-cordoned-host-skips-check](bugs/drain-of-cordoned-host-skips-check.md) | Draining a cordoned host ended the last replica | fixed | |
| [drain-reads-results-in-a-circle](bugs/drain-reads-results-in-a-circle.md) | A drain's results kept accepted work from its memory | fixed | |
| [drain-takes-last-of-waking-host](bugs/drain-takes-last-of-waking-host.md) | A drain ended the last replica on a host that woke | fixed | |
| [empty-setting-becomes-key](bugs/empty-setting-becomes-key.md) | An empty setting became a key | fixed | |
| [empty-view-keeps-gateway-down](bugs/empty-view-keeps-gateway-down.md) | A gateway that outlived its stages could not restart in an outage | fixed | |
| [failed-call-drops-earlier-results](bugs/failed-call-drops-earlier-results.md) | One failed call made the steps of earlier calls run again | fixed | |
| [failed-prefill-is-billed](bugs/failed-prefill-is-billed.md) | A request with no token got a wrong bill if it had several lines | fixed | |
| [failed-process-counts-twice](bugs/failed-process-counts-twice.md) | A process that failed and then ended counted as several | fixed | |
| [first-cursor-of-relay-lacks-holders](bugs/first-cursor-of-relay-lacks-holders.md) | A relayed request's first cursor could name no holders | fixed | |
| [first-start-refused](bugs/first-start-refused.md) | A true first start was refused once a gateway had restarted | fixed | |
| [forgotten-teller-outlasts-its-cell](bugs/forgotten-teller-outlasts-its-cell.md) | A stage known by hearsay could be in a cell that was gone | fixed | |
| [four-requests-fill-proxy](bugs/four-requests-fill-proxy.md) | Four small requests filled the proxy | fixed | |
| [freeing-states-counts-as-hung-call](bugs/freeing-states-counts-as-hung-call.md) | One gateway's death made every stage exit, if closing a state was slow | fixed | |
| [full-history-stops-gateway](bugs/full-history-stops-gateway.md) | A full disk kept a gateway from starting | fixed | |
| [half-of-gateways-stay-guests](bugs/half-of-gateways-stay-guests.md) | After a loss of power, half of the gateways got no names back | fixed | |
| [heir-hides-results](bugs/heir-hides-results.md) | A second resume took an empty heir, and not the results beside it | fixed | |
| [join-lowers-running-share](bugs/join-lowers-running-share.md) | A join of the controls turned a share of 100% into 0% | fixed | |
| [joined-shares-pass-100](bugs/joined-shares-pass-100.md) | Joined shares added up to 200% | fixed | |
| [large-tools-resume-starts-engine](bugs/large-tools-resume-starts-engine.md) | A resume with large tools waited for an engine to start | fixed | |
| [later-dispute-clears-loser](bugs/later-dispute-clears-loser.md) | A later dispute let an earlier loser back in | fixed | |
| [llama-late-result-passes-for-another](bugs/llama-late-result-passes-for-another.md) | A late or repeated tool result passed for another call's | fixed | |
| [llama-leaks-end-of-call](bugs/llama-leaks-end-of-call.md) | The end of a tool call came out as text | fixed | |
| [llama-offline-partial-cache-splits-version](bugs/llama-offline-partial-cache-splits-version.md) | Offline, a partly cached model was another version | fixed | |
| [llama-partial-cache-splits-version](bugs/llama-partial-cache-splits-version.md) | With the Hub down, a partly cached commit became another version | fixed | |
| [llama-template-rebuilds-marker](bugs/llama-template-rebuilds-marker.md) | A template turned a user's text into a system message | fixed | |
| [logprobs-budget-ignores-memory](bugs/logprobs-budget-ignores-memory.md) | A large gateway refused log-probabilities as if it were small | fixed | |
| [logprobs-burst-exhausts-gateway](bugs/logprobs-burst-exhausts-gateway.md) | A burst with log-probabilities exhausted a gateway | fixed | |
| [logprobs-fill-both-pools](bugs/logprobs-fill-both-pools.md) | One key's log-probabilities took a gateway to 2.5 GiB | fixed | |
| [lost-peer-admits-newcomer](bugs/lost-peer-admits-newcomer.md) | A newcomer got work by outliving the peer that contradicted it | fixed | |
| [lost-voters-shield-wrong-machine](bugs/lost-voters-shield-wrong-machine.md) | Absent stages kept an outvoted machine serving | fixed | |
| [lowered-memory-drops-standbys](bugs/lowered-memory-drops-standbys.md) | A lowered memory limit dropped standbys that the disk had room for | fixed | |
| [move-hangs-after-outage](bugs/move-hangs-after-outage.md) | A move never ended after a brief outage of the directory | fixed | |
| [move-strands-second-gateway](bugs/move-strands-second-gateway.md) | A move left one gateway with no stage | fixed | |
| [move-to-unreachable-host-stops-stage](bugs/move-to-unreachable-host-stops-stage.md) | A move ended a stage that its successor could not replace | fixed | |
| [moved-stage-cannot-restart-in-outage](bugs/moved-stage-cannot-restart-in-outage.md) | A stage that had been moved could not restart in an outage | fixed | |
| [nameless-stage-loses-work](bugs/nameless-stage-loses-work.md) | A healthy stage lost its work when the gateway's view dropped its name | fixed | |
| [old-round-trip-keeps-gateway-down](bugs/old-round-trip-keeps-gateway-down.md) | An old round trip kept a gateway from becoming a guest | fixed | |
| [packed-resume-needs-tokenizer](bugs/packed-resume-needs-tokenizer.md) | A packed resume needed the tokenizer for its stop strings | fixed | |
| [packed-resume-waits-for-fields](bugs/packed-resume-waits-for-fields.md) | A packed resume waited for the engine to check its fields | fixed | |
| [page-blames-stages-for-drain](bugs/page-blames-stages-for-drain.md) | The live page took a gateway's own drain for the loss of every stage | fixed | |
| [page-never-forgets-a-loss](bugs/page-never-forgets-a-loss.md) | A quiet cluster's page never forgot a loss | fixed | |
| [parser-outage-redoes-steps](bugs/parser-outage-redoes-steps.md) | The loss of a shared sidecar repeated steps, or failed the request | fixed | |
| [paused-stage-needs-directory](bugs/paused-stage-needs-directory.md) | With no directory, a pause of a whole stage failed its streams | fixed | |
| [prefill-in-pieces-is-billed-as-cached](bugs/prefill-in-pieces-is-billed-as-cached.md) | A prompt that took several tries was billed half as cached | fixed | |
| [relaunch-misses-results](bugs/relaunch-misses-results.md) | A stream that started again did not look for its results | fixed | |
| [replay-tokens-billed-twice](bugs/replay-tokens-billed-twice.md) | A replay's tokens were billed again by its resume | fixed | |
| [reported-crash-goes-unrecorded](bugs/reported-crash-goes-unrecorded.md) | A reported crash was forgotten if the client left first | fixed | |
| [responses-whole-call-is-incomplete](bugs/responses-whole-call-is-incomplete.md) | A whole tool call was marked incomplete | fixed | |
| [restart-clears-lone-convict](bugs/restart-clears-lone-convict.md) | A restart cleared a machine that was convicted alone | fixed | |
| [restore-drops-incidents](bugs/restore-drops-incidents.md) | The live page forgot its incidents after a restore of the directory | fixed | |
| [results-exceed-memory-limit](bugs/results-exceed-memory-limit.md) | Kept results held inputs that no limit counted | fixed | |
| [search-holds-drain](bugs/search-holds-drain.md) | A search kept a draining stage for 37 s | fixed | |
| [search-spares-returned-stream](bugs/search-spares-returned-stream.md) | A search left the old stream running beside its resume | fixed | |
| [second-wipe-grants-held-names](bugs/second-wipe-grants-held-names.md) | Members that started empty twice granted a name that was held | fixed | |
| [share-of-absent-version-moves](bugs/share-of-absent-version-moves.md) | A version that was down lost its conversations | fixed | |
| [slow-body-check-loses-answer](bugs/slow-body-check-loses-answer.md) | The deployment's check of a slow body failed by chance | fixed | |
| [slow-search-misses-results](bugs/slow-search-misses-results.md) | Results left a draining holder while a search waited for it | fixed | |
| [slow-upload-holds-dead-request](bugs/slow-upload-holds-dead-request.md) | Another client's slow upload kept the proxy on a dead connection | fixed | |
| [snapshot-from-before-reset-grants-held-name](bugs/snapshot-from-before-reset-grants-held-name.md) | A snapshot from before a reset gave out a name that was held | fixed | |
| [spare-takes-guests-name](bugs/spare-takes-guests-name.md) | An early outage gave a healthy stage's name to a spare | fixed | |
| [specimen-crashes-stage-for-ever](bugs/specimen-crashes-stage-for-ever.md) | Checks replayed a bad request until no replica was left | fixed | |
| [staggered-copies-wipe-members](bugs/staggered-copies-wipe-members.md) | Members that started from backups taken in turn deleted them | fixed | |
| [stale-gateway-undoes-moved-controls](bugs/stale-gateway-undoes-moved-controls.md) | At new addresses, a stale gateway undid later cordons and shares | fixed | |
| [strangers-take-proxys-forecast](bugs/strangers-take-proxys-forecast.md) | Clients with no key took the proxy's room for log-probabilities | fixed | |
| [successive-cursors-run-for-free](bugs/successive-cursors-run-for-free.md) | Each cursor of a finished answer bought a run | fixed | |
| [trace-misses-records-of-hung-disk](bugs/trace-misses-records-of-hung-disk.md) | A trace missed records that waited for a hung disk | fixed | |
| [typo-in-setting-revokes-key](bugs/typo-in-setting-revokes-key.md) | A slip in a key's settings revoked it | fixed | |
| [unreached-voter-has-no-say](bugs/unreached-voter-has-no-say.md) | A machine that a new gateway could not reach had no vote | fixed | |
| [unseen-name-loses-successor](bugs/unseen-name-loses-successor.md) | A gateway that knew only a leaving stage missed its successor | fixed | |
| [untold-progress-counts-twice](bugs/untold-progress-counts-twice.md) | A second rebuild of the same positions passed for progress | fixed | |
| [up-fails-after-power-loss](bugs/up-fails-after-power-loss.md) | baton up did not start after a power cut | fixed | |
| [up-stop-loses-usage-silently](bugs/up-stop-loses-usage-silently.md) | Stopping `baton up` lost usage records in silence | fixed | |
| [upgrade-strands-moved-state](bugs/upgrade-strands-moved-state.md) | A service of package `call` could not move from the last release | fixed | |
| [upload-crowd-holds-lost-request](bugs/upload-crowd-holds-lost-request.md) | A crowd of slow uploads kept the proxy on a dead connection | fixed | |
| [vetted-rebuild-never-speeds-up](bugs/vetted-rebuild-never-speeds-up.md) | Two passing errors stalled a long stream | fixed | |
| [waiting-move-blocks-next-move](bugs/waiting-move-blocks-next-move.md) | A waiting move blocked the next | fixed | |
| [wiped-directory-returns-and-redoes-step](bugs/wiped-directory-returns-and-redoes-step.md) | A wiped directory's return took work from healthy stages | fixed | |
| [woken-gateway-waits-for-restarted-stage](bugs/woken-gateway-waits-for-restarted-stage.md) | The only gateway and a restarted stage waited for each other | fixed | |
| [woken-host-refuses-its-drain](bugs/woken-host-refuses-its-drain.md) | A host that woke during its drain was not drained | fixed | |
| [wrong-head-start-fails-prompt](bugs/wrong-head-start-fails-prompt.md) | A standby's wrong cached prefix failed a new request | fixed | |
