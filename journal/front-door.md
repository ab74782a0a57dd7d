# A cheaper way through the proxy

A token cost about 64 µs of CPU at the proxy and the gateway together, almost as much as at four stages. Each stream had a socket of its own between the two. In a profile, the gateway's write to it was 29% of the gateway, and the proxy's read 35% of the proxy.

The proxy now sends up to 1,024 requests over each connection. A stream of that connection is a `net.Conn`, and HTTP/1.1 runs over it unchanged. So keys, limits, usage records and resumes have no second path.

## The result

These are from `bench/front-door.sh` on a quiet machine with 32 AMD EPYC cores, with 40 stages, two gateways and one proxy. Each cell is three runs. "Before" is 4184008, so the comparison includes other changes to the gateway.

| Streams, and tokens a second of each | µs before | µs now | Median extra wait before, ms | Now |
| --- | --- | --- | --- | --- |
| 1,500 at 12 | 68, 72, 74 | 38, 44, 41 | 4.1, 4.4, 4.5 | 3.8, 4.2, 3.6 |
| 3,000 at 23 | 62, 63, 61 | 35, 40, 35 | 4.2, 4.4, 4.1 | 3.9, 4.3, 3.9 |
| 200 at 185 | 67, 73, 60 | 46, 41, 40 | 1.4, 1.5, 1.2 | 1.6, 1.4, 1.3 |

The proxy now takes about 19 µs, of which nearly half is the write to the client. The gateways take 16 to 24, mostly for their links, their policy and wake-ups. The change added about 1,100 lines, and deleted few.

## What carries the streams

The program in commit 26197da9 passes 18,000 events a second between two processes, on 1,500 streams. The libraries got a connection that gathers their writes for a millisecond, as ours then did. These are the medians and ranges of three runs on a busy machine.

| Carrier | µs an event, both ends | Verdict |
| --- | --- | --- |
| A socket for each stream | 37 (33 to 49) | |
| HTTP/2 of the standard library | 44 (42 to 48) | No saving. The gateway's limits also assume one request to a connection |
| smux | 28 (27 to 31) | |
| yamux | 23 (17 to 27) | The best library. Like smux, it has no write that never blocks, which the gateway's shared writers need |
| `internal/http/mux` | 14 (13 to 14) | |
| The same, with no goroutine woken at the receiver | 10 (8 to 11) | Taken |

The relay between cells was ruled out on paper. It carries tokens, not text, on links that need a lease and the cluster's key. The proxy has none of those, and no tokenizer.

## What each change gained

These are three runs of 1,500 streams on four cores of a busy machine. Each of the first five rows adds to the one above.

| Change | µs a token |
| --- | --- |
| None | 61, 66, 76 |
| Shared connections | 53, 56, 63 |
| The proxy's reader writes tokens to clients itself | 47, 51, 51 |
| The gateway's two timers for each stream fire on a grid of 100 ms | 45, 49 (one run was lost) |
| Raw socket calls, which do not wake Go's monitor thread | 36, 41, 42 |
| Not taken: at most one write a millisecond | 32, 45, 47 |
| Not taken: half a millisecond of timer slack | 34, 42, 43 |
| Not taken: one thread in each process | 38, 39, 42 |

The first guess was that fewer writes would be the whole gain. They gave less than half of it. Waking a stream's goroutine, and going through net/http's cold buffers in both directions, cost about as much. The timers were a surprise too: 1,500 streams had 2,500 of them fire each second, each at its own moment.

The second guess was that batches need a timer. It gained nothing that the noise did not hide, so tokens share a write only when they are ready together. One thread would save little, and would slow a crowd of resumes.

The reader passes tokens on only while it is under 64 KiB behind. Beyond that the streams' own goroutines do it, on all cores. The events of `/v1/responses` always go that way, since they are slow to make.

## When connections are not shared

A load balancer must see each request, and one that passes bytes would happily carry a shared connection to a single gateway. So the gateway's pulse names the address at which it was reached, and the proxy shares only if it dialled that very address. A balancer that passes packets unchanged has all gateways answer at one address. A gateway therefore names only loopback, or the host of its own URL.

The upgrade needs an API key, since a stranger could open streams far faster than sockets. The proxy has no key, and uses that of the request that needs the connection.

One TCP connection slows down for a loss, for a number of round trips. So a path of over 5 ms keeps a socket for each request. That limit is from arithmetic: no delay could be added on the test machine.

## Bad networks

These had 600 streams, and the fault was between the proxy and the gateways.

| Network | Extra wait before: p99 and worst, ms | Shared |
| --- | --- | --- |
| 2% of packets lost each way | 90 and 567; 90 and 559 | 173 and 399; 197 and 290 |
| The same, resending after 60 ms in place of 200 | | 13 and 74; 63 and 84 |
| 15 Mbit/s, which is too little | 172 and 1,310, with 865 refusals | 338 and 495, with 106 |

A shared connection may also die silently while the pulse lives. So one that has lost a request to silence takes no more.

Two things had to change with it. The gateway's throttle took any resent packet between a stream's two writes for a full network, and on a shared socket that would count every other stream's losses. It now asks whether a queue has formed. And the first version closed a stream when its request's context ended, which raced with net/http and hid why the request had been given up.
