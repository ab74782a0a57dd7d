# A burst waits

**The problem.** guidellm's 16 clients got 1,558 refusals and 12 answers in 30 s, where `llama-server` gave 48 and none. Admission takes about 2 s of prompts. The rest of a burst was refused though it would have fitted seconds later, and a load generator answers a refusal with its next request.

## The design

A request that admission would refuse joins a line for its key and tier. Admission is unchanged, and still judges every try.

- **Only one request of each tier tries, every 20 ms.** Each that is accepted calls two more. A search for a route is the dear part of a refusal, so a queue of any length costs less than the refusals that it replaces.
- **A newcomer stands behind its line.** Otherwise a client whose answer has just ended takes its own place again, and those who wait time out. One of under half the first one's size may pass, so that a request that can never fit holds up few others.
- **A try in the queue is no refusal.** It does not tighten admission, and has no part in `Retry-After`. Only the last try counts.
- **In a divided fleet** a request that stands behind a line is still offered to other cells first.

## When to stop queueing

In a lasting overload a queue serves no more, and adds its whole wait to every request. These rules were weighed by argument.

| Rule | Why not |
| --- | --- |
| Queue whatever the line's pace says will fit in time | The queue stands for the whole overload, and accepted requests pay for it |
| Queue only while the gateway has refused fewer than three lately | One burst that is slightly too large ends the queue. Its impatient clients then keep the count up |
| Serve the newest first | Accepted requests wait little, but every refusal comes late |
| **Close a key's line once it has been refused for longer than the wait** | The first seconds of an overload are refused late. A closed loop that is too large for the fleet stays refused at once, until it pauses |

The default is 2.5 s and not 3, because the manual tells a resuming client to take 2.5 s of silence for a lost gateway.

## Through a proxy

A proxy tries a second gateway after a 429. That try says `Baton-No-Queue`, or the waits would add up.

The simulator's gateways have no queue, since it is outside the state machine that they run. Its rules are tested on a fake clock in package `queue`.
