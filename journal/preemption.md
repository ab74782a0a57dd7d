# Preemption in place of paging

## The problem

Each stage paged running streams to its disk by itself. Stages could hold each other up, a slow disk needed its own rules and its own message, and 18 bug entries came from the mechanism. Admission now keeps room for a loss, so running out of memory is rare, and can be handled more simply.

## The design

Running state stays in memory, though [a victim's may be saved](saved-victims.md). A gateway stamps each generation with its wall clock, and every holder gives memory in that order. A holder that runs out asks the victim's gateway to free it at every stage after its next token. The gateway launches it again as the youngest, and it waits at its holders.

It waits there, and not at its gateway, because only a holder sees the generations of all gateways. Its reservation also closes admission at every one of them.

`chooseVictims` is one pure function. The table has each rule, and what its test measured with only that rule removed, when the rule was added. All figures are from the simulator.

| Rule | With it | Without it |
| --- | --- | --- |
| After a second, a stream may preempt an older one that has been served | None of 20 fails | 10 fail |
| A stream is served once it has run for as long as its rebuild took | Four answers take 3 minutes | They take over 20, or 4.5 if only the engine's time counts |
| The oldest is spared | It is never preempted | 59 times |
| It yields to one that cannot fit beside it | Both complete | The other fails |
| A victim that gives no token within a second loses its state at that stage | A frozen gateway costs others 0.7 s | 6.4 s |
| Age does not protect a binding that is stalled | A prompt takes 2.4 s | 17.6 s |
| Streams move off a full holder, to standbys that have room | Under 5 s | 5.9 s |
| A victim whose rebuild takes over 4 s gets as long for that move | Under 5 s | 8.2 s |

## The options

Two replicas of three stages, two gateways, and 20 or 40 streams that skip admission, as if answers had suddenly become long. No fault is injected. Each cell has the failed requests, the longest wait of a stream that went on, and the time until all had ended. Each is one run.

| Work, in memories; a position's time | Paging (4184008) | Strictly by age | As built |
| --- | --- | --- | --- |
| 1.3; 0.1 ms | 0, 0.6 s, 99 s | 0, 3.6 s, 53 s | 0, 1.3 s, 55 s |
| 2; 0.1 ms | 0, 1.0 s, 263 s | 0, 17.8 s, 106 s | 0, 1.7 s, 115 s |
| 2; 1 ms | 0, 7.9 s, 553 s | 0, 20.2 s, 156 s | 0, 13.9 s, 254 s |
| 3, with large logs; 0.1 ms | 0, 0.7 s, 379 s | 10, 19.3 s, 116 s | 0, 5.3 s, 332 s |
| 4; 1 ms | 13, 62 s, and 20 unfinished after 40 minutes | 18, 31 s, 340 s | 7, 47 s, over 30 minutes |

So pauses are longer than with a good disk, and the work ends sooner. Two streams that do not fit together each wait for both rebuilds, which was 24 s for rebuilds of 12 s. A pipeline of 16 stages with twice the work that fits waited 9.9 s, where paging kept the 5 s.

Strict order is commit 9dc2907. It is safe only if admission goes by `max_tokens`, which is commit a692349. That refused 6 of 54 requests at half of the load that the fleet could carry, and served 38 of a modest key's 82.

## The accepted loss

In an overload of memory, two machines run 31 streams where they ran 65. Ten run 279 where they ran 318, which is 12% fewer.

## What went wrong

- The first version never preempted the oldest. A stream that could not fit beside it then failed after 30 s, though 4184008 had completed it.
- The 10 s limit on a drain's wait for room looked like a part of paging, and was deleted. Drains then took from 41 s to over a minute, and it came back.
- A fixed 5 s before a binding counted as stalled gave waits of 7 s with large logs. It is now a second and the binding's rebuild. With five times the work that a survivor holds, 16 seeds then waited 2.5 to 4.3 s, and one later run 5.4 s.
- Each preemption leaves results for 5 s. Short streams that passed a long one left so many that it never fitted. After 5 s, the line now waits for them to expire.
- The code did not shrink as hoped. The first commit deleted 697 lines outside tests and added 576, and the later rules added about 150. What went is the paged states of a binding, and every rule about slow disks under running streams.

## Still failing

Where a stage holds two or three requests, a burst can be accepted that the survivors of a loss cannot hold. That is `burst-overbooks-survivors`: 4 of 24 seeds waited 5.9 to 8.3 s.
