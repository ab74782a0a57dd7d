# Tiers

## The problem

A key's weight acted only on admission. Beside a flood of batch work with a hundredth of the weight, a chat's first token went from 43 to 974 ms. And a fleet in three zones keeps a third of its room idle for a loss.

## The design

**The higher tiers do not see batch work.** A holder reports it apart, so admission, placement, the room for a loss and the figure to scale on go by what they always did. Batch work is admitted to 88% of a holder's memory and generations. It has no standbys.

**Its memory is taken at once.** A preemption waits for the victim's step to pass every stage, which a zone's loss cannot afford. So a holder drops the victim's state alone, and keeps its unsent outputs, as it does for a victim that fails to leave. That costs the victim a rebuild. To make that rare, the higher tiers keep a 32nd of the memory clear by ordinary preemption.

**It waits at its gateway.** Other preempted streams take turns in memory, to keep the 5 s. Batch work would only waste rebuilds that way. It returns when a holder is under 94% full, so it goes before any gateway's new batch work. It fails after ten minutes without progress.

**It has the engine's idle time,** and a sixteenth in any case, so that a step does not stay between two stages. It stands aside for 250 ms after a higher tier's rebuild. Where calls have a fixed cost, it joins the others' calls.

**Priority** has the upper half of admission's leeway. Its prompts are due 6.3 s earlier, and it counts as older for memory until its first preemption. Its tokens share one line with standard ones, since both are promised no long wait.

The tier is in the signed cursor. A resume is never refused for load, so a client could otherwise be accepted as batch work and go on as priority.

## A zone's loss

In the simulator, standard work floods six machines in three zones, with and without a flood of batch work. Each cell is the median and the worst, over 21 seeds that did not guide the work, of the standard streams' worst extra wait in ms.

| Short of | Kill, alone | Beside batch work | Power loss, alone | Beside batch work | Tokens that batch work adds |
| --- | --- | --- | --- | --- | --: |
| Memory | 64, 72 | 63, 70 | 244, 262 | 244, 261 | 56% |
| Memory, with standbys | 150, 286 | 136, 342 | 263, 349 | 261, 340 | 55% |
| Memory, with large logs | 59, 69 | 61, 72 | 244, 262 | 242, 250 | 56% |
| Engines' time | 111, 139 | 121, 157 | 299, 323 | 303, 324 | 63% |
| Memory, with calls of 20 ms | 317, 1,018 | 291, 860 | 537, 674 | 490, 658 | 54% |

Standard work made up to 3% fewer tokens before the loss. With calls of 20 ms it made 5 to 9% fewer in the 5 s after it.

On real processes, the chat's first token took 47 ms alone and 50 ms beside the flood. OpenAI's Python client then used all three APIs through the proxy, while a gateway and a zone drained, and another of each was killed. None of 202 requests failed or had a wrong tier, and the usage records matched what the client got. The longest gaps were 0.36 s above batch work and 12.5 s in it. With only the drains, no step was redone.

With no tiers in use, 1,200 seeds gave the same records as before. A shortened `real-speed` took 50 to 59 µs of CPU for a step in four runs, against 48 to 65 before. That host was short of CPU, so the runs could not show a cost of 2%.

## What each rule gained

| Rule | Before | After |
| --- | --- | --- |
| Batch tokens get a slice and not a whole call. The 250 ms came with it, and were not measured alone | Usual extra wait 32 ms at p99 | 9 ms |
| A higher tier may claim batch memory that is in the running call. It had dropped standbys instead | 510 ms for a kill, with calls of 20 ms | 374 ms, against 350 alone |
| Suspects that are batch work go last too | 826 ms at worst | 158 ms |
| A gateway's part of a holder leaves out its batch work | 8.2 replicas needed | 1.3, as alone |
| A stalled claim is lent to batch work, and refills are not evicted | A standard request failed | It took 4.4 s |

## What went wrong

- Strict priority for memory starved standard streams until they failed, since a preempted priority stream went to the front again.
- Unsent outputs cannot be evicted, or their steps would run twice. They kept a standard request from one stage, while it kept their reader from the next.
- Batch work could drop no standby, so it waited for ever behind its own spare.
- A stream that waits at its gateway has no binding that a resume could cut. Holders that the resume has asked refuse it later, but one that had just joined ran it beside its resume. It now returns to no holder younger than 2 s.
- A returning stream of any tier was sent too few positions for an heir that had found a longer cached prefix, and stalled.
- Eviction forgot every output that had been sent. An evicted reader drops its inputs, so the outside check saw a healthy stage compute one again. It now keeps those that have not passed every stage. The simulator cannot see this, since it counts an accepted input as delivered.
- The checker counted a resume's step as redone where eviction or preemption had made that position due for a rebuild anyway.

## Limits

- Batch work that is evicted between two stages holds up the first one's drain until the second has room.
- If two neighbouring stages are evicted, the first one's rebuild can cover outputs that the second had accepted and not used. That adds no position, since the state had to be rebuilt anyway.
- It is not preempted for a gateway's CPU, though none is admitted while the gateway is behind. It also displaces cached prefixes from memory, and its fields count against all tiers.
- A large preempted request can be passed by other gateways' small ones until it fails.
- Two seeds of `make sim MODE=tiers`, 4251 and 22460, once broke the rule that a resume takes over a result on its own holder. In 22460, a policy acting at random had revoked the binding that had the result, before a preemption. Both pass since unrelated changes, and nothing was done about it.
- Seeds 4094 and 11619 of that mode fail in requests that are not batch work. In the first, a resume that a random policy meddled with never leaves its search. In the second, a poisonous request whose client sends it again ends five processes, where four are allowed.
