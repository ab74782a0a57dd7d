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
| **Close a key's line once it has had over 32 refusals, for longer than the wait** | The first seconds of an overload are refused late. A closed loop that is too large for the fleet stays refused at once, until it pauses |

The default is 2.5 s and not 3, because the manual tells a resuming client to take 2.5 s of silence for a lost gateway.

## With guidellm

guidellm 0.8.1 ran 16 clients for 30 s against two replicas of four stages. Cells are answers / refusals, from single runs on four cores of a host that was heavily overloaded. So only the refusals can be compared.

| Engine | No queue | The default | `--queue-time 30s` |
| --- | --- | --- | --- |
| 1 ms of sleep a position, prompts of about 700 | 29 / 1,236 | 32 / 457 | 34 / 0 |
| The same, through `baton proxy` | 32 / 1,295 | 26 / 206 | 17 / 0; 26 / 0 |
| SmolLM2-135M, prompts of 256 | 3 / 1,145 | 4 / 52 | 0 / 0 |
| The same, through the proxy | | 0 / 36, and 14 / 0 at a quieter time | |

**The queue alone did not end guidellm's refusals.** These clients keep more prompts waiting than so small a fleet computes in the 2 s that admission allows and the 2.5 s of the queue.

## A few prompts are no overload

Capacity was not underestimated. In a later run with SmolLM2, admitted prompts had their first tokens after 4 to 24 s, which is later than admission had expected. The limit had the wrong unit: 2 s is hundreds of prompts on the fleet that it was made for, and three or four here. And 16 clients that each wait for their answer cannot overload anything, since they never have more than 16 requests out. Only the refusals made them look like a crowd.

So a request that has been queued may be accepted behind 32 prompts like itself, and at most 10 s of them. Long prompts already had such a rule. It ends with the first refusals, at this gateway or another, and it changes nothing where a prompt takes under 65 ms. No other limit is stretched, so running streams keep their speed and their room for a loss.

| Option | Why not |
| --- | --- |
| A longer default wait | A client that can resume leaves after 2.5 s of silence, and a lasting overload is refused that much later |
| The longer limit for every request | It would not go to an idle cell first |
| The longer limit only for the last try | A burst's last tries come together, with too little time left to claim their room, so many gateways would overbook it |
| No ceiling | A generation fails after 30 s with no progress, and a busy host can double the estimate |

With the default wait, guidellm then had no refusal: 50 answers from the sleeping engine, against 29 answers and 10 refusals just before.

SmolLM2 ran on a host with a load of 40 to 120:

| Prompts | Answers / refusals |
| --- | --- |
| 128 | 7 / 0 |
| 256, through the proxy | 13 / 0 |
| 256 | 695 and 878 refusals in two runs, and 845 before the change. Admitted prompts took 21 to 27 s to their first tokens |

A closed loop whose prompts take over about 12 s in all is still refused, and needs a longer `--queue-time`.

## Are the last refusals right?

`gguf/bench/burst.sh` sent guidellm's 16 clients directly to a gateway, with prompts of 256 tokens, replies of 64 and the default wait. Each fleet was `up` with SmolLM2-135M, on four cores of a busy host. These are single runs of 30 s.

| Engine | Priority | Answers | Refusals | The latest first token |
| --- | --- | --: | --: | --: |
| `baton-gguf` | Normal | 87 | 0 | 6.6 s |
| `baton-gguf` | Lowest | 76 | 0 | 6.0 s |
| PyTorch | Normal | 16 | 17 | 9.1 s |
| PyTorch | Lowest | 0 | 225 | None ended |

The PyTorch fleet admitted prompts until the last waited 9.1 s, against a limit of 10. So the estimate was right, and the next ones would have passed the limit. It ends one request in 2 s, so a place seldom frees within the 2.5 s in which a client must have its answer. That leaves a refusal, or a longer `--queue-time`. Admission was not changed.

## What it costs

`overload.json`, cut to 65 s with no fault, ran once each way, side by side on eight cores each. Cells are the slowest 1% of first tokens, and then of extra waits, in ms.

| Phase | No queue | Queue |
| --- | --- | --- |
| 0.8 of capacity | 1,988; 20 | 2,282; 23 |
| The first 10 s at twice capacity | 2,587; 20 | 4,706; 23 |
| The next 15 s | 1,464; 22 | 1,273; 21 |
| Ten times capacity | 1,648; 26 | 1,693; 20 |

So running streams pay nothing, and new ones pay only until the line closes. Both runs completed as many requests, 1,634 and 1,635.

## What failed

- **Refusing at once if admission's estimate was longer than the wait.** guidellm then got 768 refusals, and only 4 requests ever waited. The estimate grows with each refusal, and the client sends another at once.
- **Closing a line by time alone.** Fifteen of guidellm's 16 clients got in. The last timed out a few times, which closed the line, and then made some 560 refusals by itself. Hence the count.
- **Letting each of `n` choices wait.** A model tester found that the admitted ones ran to their ends meanwhile, and were billed though the request then got 429. They are now [admitted together](choices-are-admitted-together.md).

## Through a proxy

A proxy tries a second gateway after a 429. That try says `Baton-No-Queue`, or the waits would add up.

The simulator's gateways have no queue, since it is outside the state machine that they run. Its rules are tested on a fake clock in package `queue`.
