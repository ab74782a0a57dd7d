# Overload costs only the excess

## A gateway with one core

`short-requests` offers a gateway with one core 3,000 requests a second, which it just carries, and then 8,000. It should go on serving about 3,000. The figures below are single runs on a busy host, shortened to 14 s, and give the second phase's steps as a share of the first's.

| Version, each on top of the last | Share | What a refusal cost |
| --- | --: | --: |
| Before | 39% | 115 µs |
| Refuse before net/http | 53; 66% | 42 µs |
| Steer the intake by how long input waits | 91% | |

**A refusal cost a third of a request,** though its body was never parsed. In a profile, most of that was net/http: its header maps, its context, its background reader and its deadlines. A connection now refuses a request itself, if that has come whole in one read from a key that it has served before. What is left is mostly the kernel's, for one read and one write.

**The intake swung.** A log of each period showed why. A wait of 53 to 71 ms, against a limit of 50, halved it four times running. It then grew by a sixteenth each period, for 2.5 s, on a mostly idle core. It also kept growing while a line was forming. Now it falls with the size of the wait, holds while the wait is near the limit, and grows by a quarter when there is none. A line of new requests counts sooner once some are being refused.

Gentler halving alone had been tried before, and had not helped.

**The goal of 90% is not shown.** The 91% was a share of a first phase that the busy host had already overloaded. The whole workload, once on a machine of its own, gave 64%: 9,611 of 15,075 steps a second, and a worst extra wait of 356 ms. That machine's host withheld some CPU, and the gateway was full at 3,000 requests a second. An accepted request took about 320 µs on the busy host. At that cost, refusing the rest of 8,000 leaves room for about 2,400, which is 80% (arithmetic). So accepted requests must get cheaper too: the write of a stream's headers, apart from its first token, was 8% of the profile.

## At the proxy

A proxy sent every request to a gateway, even while all their pulses said that they were full. Refusing on the pulses alone would be wrong: a full gateway still takes a key that has had less than its share, and a higher tier. So the proxy keeps a count for each key, model and tier. While no gateway is ready, it lets gateways refuse one request for each that they accept, and 20 a second more, and repeats their answer for the rest. In a test, a gateway got under 50 of 1,000 requests.

That would have hidden the demand from the signal for scaling, so the next request that is sent says how many were refused. Retries of one request then count as new demand, as they do for any request that is refused unread.

**A proxy's only key got 4,444 places** of 20,000 descriptors. A request was given four, and a key eight ninths of the requests. It now gets two, and a key that is alone all but a sixty-fourth: 8,881. One descriptor would do while connections are shared. That lost, by argument, since a resume may have to go where they are not, just when a gateway has been lost.

## Repairs after a mass restart

In `cold-restart`, every stage is killed under load. New prompts were admitted while streams waited, because most rebuilds wait for an earlier stage's, and so count in no stage's queue. These are four seeds in the simulator.

| Rule | Worst extra wait, s | Slowest 1% of first tokens, s |
| --- | --- | --- |
| None | 12.8; 14.2; 13.4; 14.2 | 8.5; 8.9; 5.4; 6.8 |
| Refuse while a quarter of a gateway's streams have waited a second for rebuilds | 13.7; 13.9; 13.6; 13.3 | 4.1; 2.7; 1.6; 3.1 |
| **And go on until a twentieth do** (chosen) | 13.2; 13.2; 13.3; 13.0 | 0; 1.7; 0.2; 0.1 |
| Refuse while any stream has waited a second | 12.5; 12.7; 12.8; 13.2 | None accepted |

The last would let one hung engine close a gateway. A limit on each stage's own rebuilds was tried on one seed, and let nearly as many prompts in as before.

The guess was that new prompts took a third of the time. They took about 6%. The stages rebuild at their limit for the first seconds, and then share their cores with the streams that have gone on, and with those streams' new copies.

## Short requests, profiled

Three seeds of the whole workload at dcfecc4d, on a host of its own, gave **81, 87 and 82%** at 8,000 requests a second, with worst extra waits of 645, 185 and 322 ms. The first had 6% of its CPU withheld. So the goal of 90% is missed.

| Of the gateway's one core, in a profile on a busy host | |
| --- | --: |
| Writes to clients, in the kernel: a refusal has one, and a stream of three tokens about three | 29% |
| Refusals: their part of those writes, and their parsing | 15% |
| Reads from clients | 8% |
| The lock: admission, routes and tokens | 10% |
| Collecting garbage | 6% |
| Anything else, at most | 4% each |

The core is 99% busy at 3,000 a second. So whatever 5,000 refusals cost comes out of the steps, and that is one read and one write each. On one host a write also does the receiver's half of TCP.

Two tries at cheaper writes gained nothing, and were taken out. They ran in turn on another such host, shortened to 18 s, with the last phase from 11 s on.

| Version | Steps at 8,000 a second, of those at 3,000 |
| --- | --- |
| As it is (a84995d5) | 94; 103; 95% |
| Raw system calls for heads, endings and refusals (43129b83) | 99; 85; 101% |
| That, and a stream's head waits in the kernel for its first token while the intake is limited (e92bf746) | 88; 96; 95% |

The unchanged code meets the goal in that shortened form. Whether the host or the length makes the difference was not found.
