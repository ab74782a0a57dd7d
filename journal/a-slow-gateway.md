# A slow gateway

## The problem

A gateway that lacked CPU or lost packets kept its streams, and went on getting new requests, since a proxy knew only its count of them. If it stalled for 350 ms it lost them all at once, and that crowd could stall the next gateway.

## What was built

- **The pulse tells the lag:** the longer of the wait for the CPU or the network, and the queueing on the links to stages. Under a squeeze that left 15% of the CPU it read 20 to 40 ms within 0.4 s, against 1 to 5 at the peers. With 15% of packets lost it read 200 ms, but only after a second.
- **A gateway that lags far behind a ready peer** gets no new requests, and loses its streams a few at a time. The next goes when one has had a token at its new gateway, so the pace is whatever the peers and stages can take: about 800 a second for each of two proxies.
- **A crowd of resumes takes turns,** 16 for each gateway. Each chooses its gateway when its turn comes, so a quick one takes more.
- **A stage finds a completion's bindings by its tag.** It had gone through all of them for each question and each resume, which was 19% of its time in the second after a gateway's loss. Its gain was not measured by itself.

## Figures

`gray-gateway`, shortened to 32 s, with a power loss added, on 32 cores. Each cell has the worst extra wait of each run, in ms. All versions have the stages' index. Commit 451377e2 has the switches.

| Version | 15% of its CPU | 15% of its packets lost | A power loss (its streams) |
| --- | --- | --- | --- |
| Silence of 350 ms only | 493; 931 | 815; 736 | 1,093 (2,773); 716 (2,576) |
| And [of 150 ms](noticing-a-silent-gateway.md) | 516 | 900 | 792 (2,047) |
| And lag moves streams | 173; 253 | 1,849; 738 | 856 (3,524); 413 (555) |
| **And resumes take turns** | 261; 852; 251 | 1,014; 445; 472 | 644 (3,490); 832 (3,515) |

One power loss of the last version hit a gateway that had been emptied, and is left out. Runs differ much, so only the direction is sure. The goal of 400 ms is met in two squeezes of three, and in no run with lost packets.

## Lag that was not the gateway's

- **Against the quickest peer,** each gateway on a starved host lagged in turn. It must now trail most ready peers, by their worst of about the last two seconds.
- **At full size, a slow stage machine made its gateways look slow,** since their links waited. Proxies moved 15,720 streams, which took the slow stages with them, and the worst waited 3.8 s. The links' wait now counts only up to four times the gateway's own wait for the CPU or the network. That has not run at full size. In one run on a busy host, a squeezed gateway then began to lose its streams after 1.1 s, where it had been 0.3. The squeeze cost 395 ms, and lost packets 1,061.

## Many proxies

At full size, the calm [moved 7,481 streams in 15 s](where-the-time-goes-2.md) for lags of 25 to 29 ms, and they waited 0.4 to 0.9 s. Each of 40 proxies moved 32 at a time: a gateway's whole load. In a zone's loss, proxies passed over survivors that lagged a little, and two or three gateways took a cell's crowd.

Three rules were added, of which the next section replaced the second. The figures are from `lag_pools_test.go`, with fake gateways and a fake clock.

| Rule | Case | Before | After |
| --- | --- | --: | --: |
| All pools together move 64 at a time, each by its share of the gateway's streams | Moved at once by 8 pools | 256 | 64 |
| Streams stay until the lag, summed over ticks, is what the pool's moves have lately taken | Moved by a second lag of 28 ms for 1 s, when moves take 900 ms | all 64 that were left | 0 |
| A lost stream takes the shortest wait: the lag, plus 1 ms for each resume that all pools are likely to have in line | Of 400 resumes, sent to the one of two survivors that lags by 30 ms | 0 | 120 to 200 |

Two pools move as many at once as they did, so `gray-gateway` should keep its pace. New requests still go elsewhere at once.

A higher limit for lag was not tried: a gateway with 15% of its CPU reads 20 to 40 ms, as the calm's did. Nor was a lower one for new requests, which would take conversations from their prefixes on any busy host.

## Only late streams move

On a quiet host, those rules gave 147, 310, 391, 1,131, 127 and 256 ms for the squeezes, against 233, 398, 163, 275, 207 and 254 before them. Lost packets cost 571 to 1,027, against 517 to 921. A log of each tick showed why neither could do well.

| What the proxy saw | The rule |
| --- | --- |
| A lag of 25 to 40 ms, both where tokens were 30 ms late and where they were 250 | The lag only says who is to blame. A stream leaves if its own token was 100 ms later than usual, and 1 ms more for each move that is ahead of it at a peer. Nothing is learnt or summed |
| A starved gateway's lag passed the limit after 0.6 to 0.8 s, though its pulse came only every 250 ms from the start | A late pulse counts as lag, if tokens have come since it was due. Blame then took 0.25 to 0.35 s |
| With 15% of packets lost, it told of no lag for over a second | The proxy's kernel counts packets that come out of order. Blame took 0.15 s |
| An emptied gateway looked well and was filled again, which cost 520 ms on separate machines | A lag is forgotten over about two seconds |
| A crowd passed over survivors that had shed a stream, or were full | Those count only by their wait. Each lost gateway's streams have 64 turns at each peer, shared by all pools, so a quick one takes more |

Worst extra waits in `gray-gateway` on a quiet host, in ms, at 5a34757f:

| Version | 30% of its CPU | 15% | Lost packets |
| --- | --- | --- | --- |
| As above, two seeds | 235; 400 | 906; 527 | 299; 488 |
| 50 ms late is enough | 134 | 517 | 360 |
| Half a millisecond for each move ahead | 137 | 526 | 370 |

So lost packets gained, and the harder squeeze lost. Two more rules followed. A stream leaves just after a token unless it is stuck, since a move adds to the wait so far. And at most 64 leave a starved gateway at a time, as before: each costs it CPU, and a thousand in a second silenced it. **They were measured only on a busy host,** whose calm had waits of 150 to 400 ms:

| Version | 15% of its CPU |
| --- | --- |
| The rules of the full-size run, a66b53b0 | 622; 405; 517; 1,169; 488; 494 |
| Just after a token | 674; 532; 1,223 |
| And no more at once than four times the lag explains (ff1dc2da) | 635; 1,014; 1,088 |
| **Instead, 64 at once** | 477; 1,298; 292 |
| 32 at once | 1,764; 292; 414 |

Wherever a run cost over a second, the pulse fell silent for 350 ms or more, and mostly the remaining streams were cut together.

On two cells of separate machines, two calms cut no stream. A gateway with a fifth of its CPU cost 520 ms, and 164 in a run in which it kept up. One gateway that stalled briefly lost 591 streams, before the last two rules.

At full size (32408731, without the limit of 64), hosts withheld more than before: 21% of the CPU from one gateway in ten. The calm cost 821 ms, and proxies cut 3,625 streams for lag and 2,457 for silence. The slow gateway's event cost 1,704 ms. Its worst streams came 18 s later, and went from one withheld gateway to another that was behind.

**Making before breaking was not built.** A resume's first question cuts the old stream at the stages, so only the wait to be accepted could overlap. That was 0.9 s in the calm at full size, when 1,280 moved at once. With few at a time it is a few milliseconds, and a move costs less than one token's time.

## A request in a dead gateway's queue

The proxy took a try that got no answer as perhaps billed, and so never refused it. With a queue, many tries wait unanswered. A gateway answers as soon as it accepts. So if its pulse was on time, and its address then refuses connections, the try had got no further than the queue. Ten such requests then got 429 within 1.2 s, where seven had 502 after 30. That guess was wrong, since an answer can be lost, and [the rule was taken out](bugs/refusal-after-lost-reply-is-billed.md).

A gateway that falls silent may go on and accept them, so that case remains. Its word that a request is "only queued" would be out of date by then. Asking the stages would settle it, but a full gateway makes no such search.

## Clients without a proxy: hand-offs came too late

Commit 8d7b6039 has a gateway hand resumable streams off by itself, while its CPU is taken from it and most peers on other machines are four times as quick. It was taken out again.

| `gray-gateway-direct`, shortened; worst extra wait, ms | 30% of its CPU | 15% |
| --- | --: | --: |
| Without, on a quiet host | 578 | 3,586 |
| With, on a host that withheld CPU | 1,966 | 7,100 |

Those runs cannot be compared, and a second one with it starved the referee. But the cause showed: the first hand-off came 0.8 to 2.3 s after the squeeze, and in one run not until it had ended. Looking at itself, asking its peers and ending a stream each need the CPU that the gateway lacks. New requests were still refused. The judge has to be outside: use a proxy or the Go client.

## Clients without a proxy: keep-alives took the CPU

A gateway with 15% of a core and 2,000 streams made no token for 4 s. Once tokens were a second late, each stream's goroutine woke to send a keep-alive. That was 38% of the profile, and whatever would have brought a token waited behind them all. One goroutine now sends them all.

| On a quiet host; worst extra wait, ms | 30% of its CPU | 15% |
| --- | --- | --- |
| Before | 537 | 3,614 |
| After, two seeds | 785; 670 | 1,180; 1,987 |

The goal of 800 is missed at 15%, and such a gateway still refuses 20 to 70 new requests.

## What stands in the way

[Moves that pay](moves-that-pay.md) has the later rules and figures.

- **A starved gateway pays for each stream that leaves it,** so 2,500 take seconds. If it falls silent meanwhile, they become a crowd.
- **A short stall can move streams** that would have been served again at once.
- A pool without shared connections, such as the Go client's, sees lost packets only as the gateway tells of them.
- A gateway that has been emptied fills again only with new requests.
