# Noticing a silent gateway

## The problem

A proxy left a gateway once its pulse had been silent for 350 to 400 ms. That was most of what a gateway's power loss cost, and it came on top of a zone's. Stages are given up after about 200 ms.

## Options

| Option | Result |
| --- | --- |
| A shorter limit for the pulse | Argued only. One connection can stall for TCP's 200 ms after two lost packets in a row. At 0.5% loss and 20 beats a second, that is about every ten minutes for each pair of a proxy and a gateway |
| A faster pulse | Argued only. It helps TCP only while its window is open, and each proxy would read twice as many lines from 84 gateways |
| The pulse and steady streams stop together, for 150 ms | Built first: commit 63a2a25f has it. See below |
| **Dial the gateway, and see whether its kernel answers** | Chosen. It had been passed over because a frozen process then keeps the 350 ms, as it did in ea9b975e |

## Why the first rule lost

A long turn of the lock, a crowd of resumes and a shortage of CPU all stop the pulse and the streams together. Each needed its own patch: spaces in the pulse while the lock was held, and a second's grace for a gateway that had been sent a resume. One run had cut 1,117 streams that had just resumed, and waited 4.8 s. A starved host still cut a calm test's streams.

A kernel accepts connections through all of those, so the patches are gone. The rule also works for a gateway with few streams. A gateway whose knocks go unanswered is sent no resumes, since a zone's machines show their loss a tick or two apart.

## Two wrong versions of the knock

- **A knock counted as missed after a tick.** A proxy that lacked CPU had not run it by then. In a rehearsal on a host that was 95% busy, that began 10,947 false cuts in 12 s. A knock now reads its own socket, and is missed only if that has sent its first packet and still has no peer 40 ms later. In one run on six starved cores, only the two gateways that had lost power were then left within 200 ms. Others were still left for pauses of over 350 ms, which [strain](a-cold-start-under-load.md) now lengthens.
- **The limit was 204 ms and not 200,** so it took five ticks.

## Figures

A lost machine's streams were taken after 120 to 240 ms. In nine of ten runs of `zone-with-proxies`, with 0.1% of packets lost, no sound gateway was left for silence. It happened once in the tenth, whose host withheld much of the CPU. Nine of those runs had the first version of the knock. [The rest of the wait](streams-before-copies.md) is the gateways' CPU. A host that stops a whole machine for over 150 ms still looks like a loss of power.

## Kernels are late too

At full size, proxies took thousands of streams for silence with no fault, and tens of thousands at twice the load. By their logs, over nine in ten went by the knock, before the pulse had been silent for 350 ms. In 35 s at twice the load:

- Six gateways lost four fifths of them, most to nearly all 40 proxies. Their hosts withheld 16 to 44% of the CPU, and the guests' network runs on those cores.
- One proxy took a quarter, from 48 gateways. Its host withheld 36%, and it resent 1,300 packets a second. So a proxy does take its own network's delays for its gateways' silence, while any other gateway still answers.

A machine that has missed both knocks of a tick and then answered is now judged by its pulse alone for 30 s. If it is really lost in that time, its streams wait 350 to 400 ms, and not 200. Of the logged streams, 38%, 87% and 44% in three stretches were taken within 30 s of an earlier cut by the same proxy at the same gateway. Shorter misses count too, and were not logged. This has run only against a fake clock, and a machine's first long stop still looks like its loss.

[Moves that pay](moves-that-pay.md) goes on from here.
