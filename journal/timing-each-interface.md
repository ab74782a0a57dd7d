# Timing each interface

The fleet's runs time only streams. This asks whether anything else that a user calls is slow, or slower than in ea9b975e.

## Method

A cluster of `baton up` from each of ea9b975e and ff9c695a ran side by side on one 32-core host, and got the same calls in turn. Requests used the fake model with `--step-delay 0 --work 1`, so nearly all of the time is baton's. Prompts were new random text, so none was cached. Every reply's tokens were counted.

The host withheld no CPU, but other work at the lowest priority kept its load average between 60 and 240. So differences of under a fifth in one row mean little. Each figure is the median, with the worst run in brackets. Short requests ran 21 times (7 with the Go client), long ones three times, and commands two to five times.

## Requests

These are milliseconds for the whole reply.

| Tokens in, out | Call | ea9b975e, direct | Now | ea9b975e, by proxy | Now |
| --- | --- | --: | --: | --: | --: |
| 10, 10 | Completion | 7.3 (9.8) | 8.3 (11) | 8.5 (11) | 9.8 (13) |
| | Streamed | 6.6 (9.8) | 6.8 (15) | 8.6 (11) | 8.8 (11) |
| | Chat | 7.8 (10) | 8.7 (12) | 8.6 (10) | 9.4 (12) |
| | Streamed | 7.1 (10) | 7.9 (9.2) | 7.2 (9.8) | 8.6 (11) |
| | The Go client | 6.4 (11) | 7.8 (8.4) | | |
| | OpenAI's Python SDK | | | 11 (271, its first call) | 11 (16) |
| 100,000, 10 | Completion | 271 (279) | 213 (311) | 179 (341) | 198 (205) |
| | Streamed | 149 (176) | 111 (178) | 116 (119) | 116 (117) |
| | Chat | 121 (156) | 128 (130) | 135 (148) | 115 (124) |
| | Streamed | 172 (259) | 199 (245) | 229 (253) | 202 (246) |
| | The Go client | 201 (218) | 191 (201) | | |
| | OpenAI's Python SDK | | | 207 (209) | 206 (209) |
| | `/tokenize` | 5.6 (7.7) | 5.6 (6.3) | | |
| 10, 3,000 | Completion | 1,442 (1,546) | 1,503 (1,764) | 1,478 (1,613) | 1,556 (1,892) |
| | Streamed | 1,125 (1,575) | 1,573 (1,762) | 1,393 (1,594) | 1,521 (1,778) |
| | Chat, streamed | 1,245 (1,339) | 1,471 (1,502) | 1,281 (1,383) | 1,392 (1,437) |
| | The Go client | 1,221 (1,429) | 1,398 (1,584) | | |
| | OpenAI's Python SDK | | | 1,447 (1,655) | 1,837 (1,888) |

## An operator's calls

| Call | Input | ea9b975e, ms | Now |
| --- | --- | --: | --: |
| `up`, until ready | 8 stages | 2,730 (3,027) | 2,990 (3,076) |
| | 256 stages | 4,734 (5,093) | 5,141 (5,445) |
| Its stop | 8 stages | 1,042 (1,044) | 1,042 (1,043) |
| | 256 stages, one run | 1,422 | 1,399 |
| `status` | 8 stages | 66 (71) | 90 (92) |
| | 256 stages, 100 streams | 108 (142) | 189 (200) |
| `status --all` | The same | 94 (109) | 251 (312) |
| `status --json` | The same | 102 (112) | 124 (168) |
| `trace` | 2 requests | 77 (85) | 100 (103) |
| | The oldest of 32,000 | 114 (118) | 98 (101) |
| `usage` | 1 request | 57 (61) | 58 (70) |
| | 2 million lines | 1,266 (1,298) | 1,225 (1,323) |
| `audit` | 1 request | 61 (67) | 67 (68) |
| | 32,000 requests, 68 MB | 2,192 (2,308) | 2,230 (2,244) |
| A gateway's `/metrics` | 8 stages | 2.6 (7.4) | 2.6 (2.9) |
| | 256 stages, 100 streams | 2.7 (6.1) | 4.3 (5.3) |
| The live page's data | 8 stages | 0.6 (6.0) | 0.9 (94) |
| | 256 stages, 100 streams | 2.9 (13) | 7.9 (30) |

The page's drawing in a browser was not timed.

## The gaps

None was changed, for these reasons.

- **A lone stream's token costs 11% more time.** All eight pairs with 3,000 tokens point that way, so it was run twelve more times each: 486 µs for a token against 540 now. The four stages' CPU went from 337 to 413 µs, and the gateway's from 224 to 261. Profiles of a stage show no one new cost: about half is system calls in both. With 64 streams the two give the same, 23,100 and 22,600 tokens a second. The fastest real model here takes 7 ms for a token, so this is under 1% of it.
- **`status` of a large cluster takes about twice as long,** since it now asks stages where their time goes. Without `--all` it asks at most 128.
- **`up` waits 2 s of its 3** for one lease, as every new directory does in case it has replaced another. That wait keeps a name from having two holders. Its stop gives gateways a second to end their streams.
- **Any command takes about 55 ms** on this host. Building the parser of all commands' flags is about 17 ms of CPU, and packages' initialisers about 20.
