# A request depended on a prefix that only one machine had

**Found by** a model tester. It covers `kill-after-cached-prefix-waits` too, which is fixed.

**How it showed.** A request on a stored prompt of 12 s was accepted, and its stage was killed before the first token. That came 12 s later.

**Cause.** The request was accepted first, and its copy was made afterwards.

| The prefix was | Fix | Wait after the kill |
| --- | --- | --- |
| A finished turn with no second copy, as after a join or a loss | The gateway has it copied at once, and accepts the request only then | 0.9 s, and 0.3 s in the case |
| The prompt of a running request | The new standby goes to that request's, and starts from its chunks | 0.6 to 4.9 s, which includes the hold for the next standby |

The first does not make an unlucky client's answer come sooner: a kill during the copy costs its retry the prefill. It keeps the promise for what has been accepted.

If computing takes over 30 s, an heir's progress through positions that were only found stored counts (`TestALostStoredPromptIsComputedHoweverLongThatTakes`).

**Tests.** `TestATurnIsAcceptedOnceItsCachedPrefixHasACopy` and `TestARequestThatSharesARunningPromptSharesItsStandbyToo`, which failed without the fixes.

**Cost.** Such a turn gets 429 if its copy takes over 0.8 s. A peer that has no room for the copy is tried only once.

| Tried | Result |
| --- | --- |
| Starting from any copy of the running request | 8 s with three replicas, where it chose a second copy that was half made |
| Copying the turn at the pace of any standby | 49 MB took over 0.8 s, and the request was refused. It now waits only for a queue on its link |
| Accepting after 0.8 s, with or without the copy | Not built. It would protect only small states |

**Still open.** A request may happen to come to a stage that runs its prefix for another gateway, and its own gateway knows nothing of that standby (`TestKnownARequestSharesNoStandbyOfAnotherGateway`). A standby whose [chunks are gone](import-error-costs-rebuild.md) lends nothing either.
