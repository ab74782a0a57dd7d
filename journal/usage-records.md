# Usage records

**The problem.** The only figures for billing were counters, which a gateway adds to as a request ends and takes with it when it exits. After one drain, the surviving gateways showed 0 + 55 of a request's 1,000 + 150 tokens.

## Totals, not increments

The obvious line holds what one gateway did. Such lines do not add up. A gateway cannot know how many of the tokens that it sent were read, so its part overlaps the resume's, and a crash loses its part altogether.

So a line holds the request's totals from its start, which a resume knows from its cursor. A request's usage is its furthest line. That one rule covers resumes, crashes, writes that are tried again, and files that are copied twice. The cost is that a reader must remember every id: 755 MB for five million.

The furthest line wins, and not the latest, because a client could otherwise read a whole answer, resume from its start, and leave.

## Requests that a crash cuts

A line each second for each running request would add over 4 MB a second at a full gateway. Instead the gateway replaces one snapshot each second. It has the same lines, so the reader has no second case. For 20,000 requests a checkpoint took 66 ms on a busy host, on a goroutine of its own. A request's own line took 4 µs.

## What was wrong at first

- **A prompt could count twice, under two ids.** The proxy sends a new request elsewhere when a gateway is silent, and the gateway accepts the first copy when it wakes. Freezes of 3 s did not show this, probably because a gateway then has no lease. Freezes of 0.6 to 1.3 s gave 9 such requests beside 2,656 real ones. None had a token, so a request that gave no token is now left out of the sums.
- **Lines left the queue once they were written.** A network's file system may report a full disk only at the sync. They now stay until then, and any failure rewinds the file to the last sync. That also removed the tracking of torn writes.
- **A client chooses the id of an unsigned cursor.** It could file any work under a request that it had paid for. Marking such lines would not help, since the resumed stream gets signed cursors. A gateway with `--usage` and `--key` refuses unsigned resumes.

## Measured

Sixty clients with three keys, three gateways, streamed and whole replies, and stop strings. Each row is one run, and each request was compared with the usage in its own reply.

| Faults | Requests | Result |
| --- | --: | --- |
| Through the proxy: 8 kills, 8 freezes of 3 s, 4 drains | 3,708 | Exact |
| Through the proxy: 6 kills, 10 short freezes, 4 drains | 2,656 | Exact |
| A full disk for 9 s, and syncs that hung for 9 s | 1,121 | Exact. The longest gap in a stream was 127 ms |
| No proxy and no resumes: 19 kills | 2,741 | All 2,343 completed ones were exact. The 398 that were cut lacked 0 to 53 tokens, and 73 of them had no line |

Unused, it costs a comparison for each write to a client. In three runs each of `real-speed` on 32 quiet cores, a step took 32.25 to 33.18 µs of CPU before, and 32.21 to 32.35 µs after. `baton usage` summed 5.04 million lines (1.1 GB) in 4.9 s on four cores of a busy host.
