# Two kills strand an innocent prompt, and stranded its copies

**Found by** a model tester (`core2-two-kills-strand-prompt`).

**How it showed.** Of three busy replicas, a prompt's holder was killed, and then its heir. It ended as `stalled` beside the third. Later requests with that prompt were accepted, and stalled too.

**Cause.** The [fix for bad prompts](bad-request-ends-every-replica.md) keeps a suspect off a busy last replica, and a gateway sees the same of two kills as of a prompt that ends two engines.

**Fix, in part.** Those later requests get 429 at once, until a second replica comes or the last is idle. A prompt is no suspect if the heir dies at a position that the first holder had passed, and it waits only 24 s if [other processes are being lost too](chance-bars-prompt.md). Otherwise the first request still stalls.

**Tests.** `TestACopyOfAStrandedPromptIsRefusedAtOnce` and `TestALongPromptThatMeetsKillsAtTwoPlacesIsNoSuspect`. `TestKnownTwoKillsStrandAPrompt` is expected to fail.

**What failed.** Giving every suspect the last replica after 24 s completed the innocent prompt. But a bad one then ended all three replicas, in each of the ten seeds of `TestABadPromptLeavesTheLastReplicaToOthers`. Where restarts take a minute, that would fail every stream for the sake of one.

Stopping its 30 s while it waits was not built. That breaks the promise that nothing hangs, and with no supervisor it would wait for ever.

[No rule serves both](../kills-and-bad-requests.md) the innocent request and the bad one.
