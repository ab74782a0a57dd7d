# What is stored, shared and charged

## The problems

- Three long prompts that nobody repeated stopped a stage from storing turns for minutes. Credit could be overdrawn by a whole prompt, and came back at 250 positions a second.
- Six questions about a document that a running request held each computed it again.
- A burst with a 30,000-token system prompt, which all three replicas had stored, was charged for all of it: 13 of 30 requests were refused.

Each stored turn is announced to every gateway, so no cure could make traffic that repeats nothing store more.

## Which turns are stored

Only the last option was built.

| Option | Against |
| --- | --- |
| Allow no debt | Any refill lets the next turn in, so everything is stored |
| Count credit in turns | Long prompts that never return are copied far more often |
| Store whenever the engine is idle | More announcements on a quiet fleet |
| A stage remembers the names of turns that it did not store | With no announcement, the next turn finds that stage once in as many times as there are replicas |
| The gateway remembers them (chosen) | The next turn may come to another gateway, so a few conversations pass before storing begins again |

A prompt that repeats an earlier one earns credit, stored or not, and one that pays for itself cancels any debt. The timer is gone, and a route's
stages no longer decide apart. Debt is not cancelled by every repeat, or a template's first chunk would have everything stored.

## Sharing a running prompt

Storing every prompt once it is computed would double the announcements. Instead a stage waits until a new binding begins like a running one, and then
saves that part to the store, where the new one finds it. Gateways and stages each index running prompts, with one entry for each. Nothing is
announced, so only the gateway that runs a prompt routes by it.

A binding borrows only what is computed. Waiting for the rest would tie its first token to another client's patience. The save ends if the disk stalls or the
lender is paged out, and the borrower then fails over. A mutant that lent the wrong chunks gave no wrong token until the owner's check of the history's checksum was removed too.

## A common prefix

Taking a common prefix for stored everywhere would be wrong in a large fleet, so the index lists its holders. Its announcement also used to expire
after `--keep-turns` while the prefix was in constant use. It is now repeated at half that time, in a message that is sent anyway.

## Figures

Real processes ran once each, on a shared machine. Replays are at `-scale 0.25`.

| | Before | After |
| --- | --: | --: |
| Second turns reused after three long prompts, of 10 | 0 | 9 |
| Questions that reused a running document, of 6 | 0 | 6 |
| Refused in the burst, of 30 | 13 | 0 |
| `chat`, mean of 100 seeds: positions reused, millions | 2.856 | 2.863 |
| The same: first token's p99, ms | 236 | 233 |
| `chat`'s cluster with no repeats for 400 s, one seed: announcements a second | 7 | 3 |

The first 20 seeds of `chat` suggested a loss, 230 ms against 242, which was noise: seeds differ by 36 ms. `peak` gave the same figures before and after in four seeds.
It overloads the simulated machine at that scale, and ends before its first credit does.

## Refusals

`Retry-After` was the time until one more request would fit, so a burst came back together: 18 of 100 clients were served in three tries. Each
gateway now hands out times one after another, spaced by the prompt's own time, or else by its recent rate of acceptance. All 100 were served.
That took 29 s for about 15 s of work, since the spacing follows the pace that the stage reports, which was about twice the true cost. The line starts again after 30 s, because many never come back.

With two replicas, a drain refused every request until the stage had left the directory. The survivor's state had no standby, and was held to what
its leaving peer could rebuild. That limit now needs a peer that stays.
