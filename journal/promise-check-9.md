# The ninth check of the promises

The seventh check's program was lost, and two of its failures had never been traced. A model that wrote none of baton's code built it again from the version for 4184008. [The last checks](last-checks.md) has its results on the final code. This page has what it found on the way, and how it judges.

## What was found

| Find | On | Outcome |
| --- | --- | --- |
| With no directory, all gateways were killed and restarted. The stages became guests and dropped their results, so 14 requests ran a step twice. This was the untraced `guests-all` | dfc969ef | [Fixed](bugs/guests-dropped-their-results.md) |
| With no directory, one of three gateways restarted and another paused for 4 s. Nothing was served for 35 s, and 18 requests failed | dfc969ef | Fixed with it |
| With no directory, a guest gateway was drained as it woke from a pause. One request failed as `stalled` | 94411654 | Fixed. A scene written for it did not repeat it in six runs, so only the fix's own test shows that |
| In cells, a gateway dropped a healthy stage of another cell as the directory returned, and steps ran twice. It knew that stage only by hearsay | 68a2391d | Fixed. It showed in two of seven runs before, and in none of eight after |

With a lone gateway, the first fault ran steps twice for 14 requests and `baton audit` passed the record. It counted 42 redone steps, and 42 failovers that no fault explained. A second run on dfc969ef gave the same counts, and was traced. The audit of 8dd64927 passes it too.

The first guess was that a stage's `Leaving` passed for an exit, but the record has none. The stages freed their results as they started anew. The gateway recorded the losses, and ended the generation before any heir ran a step. The audit asked for a loss's cause only when an heir repeated the step. Its rules for a resume left out a binding that was both lost and freed. That was `audit-misses-loss-before-resume`. The checker now asks for the cause of each loss whose results a resume computes again. `TestALossNeedsACauseWhoeverRepeatsTheStep` shows that, and the old record was not checked again.

## How a repeat is judged

Each activation carries the time of the call that made it, so the next stage writes down whose result it read. If it first read the repeat's, the step ran twice. Otherwise the repeat is a rebuild.

A token has no room for a mark. The seventh check guessed from when a gateway spelled it. This one first asks whether the client or stage 0 had the token. If neither had, it takes baton's recorded word: the stage called it a rebuild, or the generation began with that token. `cordon-full`, the other untraced failure, was flagged again until the second of these was added. In the request that was read, the gateway had the token before it launched the stream again. The old record is gone, so that this was also its cause is only likely.

A step that ran twice is excused only if:

- Its process was killed, or was paused or cut off for over a permit. Each process notes when the host leaves it unrun that long, and those pauses count.
- A gateway and the stage that took over were cut off from the rest together.
- Its resume came over 30 s later.
- The request had no token yet, and a machine had just been made to compute wrongly. Such a request starts again if it used that machine, or a prefix from it.

`baton audit` gets the same faults. The directory's absence excuses no repeat in either.

## Where the checker was wrong

- It took a rebuild for a second run when the next stage had those positions from its cache, and so never read them.
- It restarted stages at new ports, and then expected guests.
- It gave a drain 20 s, though a stage keeps a lost gateway's results for 37 s.
- It demanded that no stage show as `slow` at the end. On a host with a load of up to 200, idle stages did wait for cores. That demand is dropped, so nothing here checks that a probation ends.
- Its planted wrong token struck one request in 50, and in one run none. It now strikes one in ten.
