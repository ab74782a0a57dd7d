# What operators see, and who else can

## Who is an operator

The live page can send prompts and a profile can stall a gateway, and both share a port with the public API.

| Option | Why not |
| --- | --- |
| Trust loopback | Behind a reverse proxy, every client comes from loopback. |
| A cookie | Cookies ignore ports, so every other server on localhost would get it, and its pages could ride on it. |
| HTTP basic authentication with a prompt | The browser then adds it by itself, with the same result. |
| A port of its own | `/metrics` must be on the API's port anyway, and a web page can still reach loopback. |

So each request carries a token in a header, which only the page's own script adds. The link has it in the fragment, which reaches no server or log. With nothing ambient, rebinding and forged requests need no rules of their own. The cost is that the page's files, which hold no data, are public.

## Counting every token's wait

The hook runs under the gateway's lock. Atomic counters took 27 ns a token on a busy machine, and plain ones 4.8 ns (`go test -bench . ./internal/metrics`), so readers take the gateway's lock instead, through `BetweenHooks`.

A histogram alone turned out to mislead. In a run where every stream stalled until it failed, the page gave the longest wait as 1.5 s, because a wait was counted only when its token came. Hence `LongestWait`, which looks at the waits that are not over.

## History

A day can hold hundreds of millions of requests, so an index in memory is out, and a key-value store would add a dependency and a lock that two gateways cannot share. An id starts with its time, so a file for each minute needs no index, and expiry is deleting files. Gzipped JSON takes 67 to 112 bytes and 10 to 19 µs a request, and the slowest lookup measured, at 5,000 requests a second, 0.4 s. A binary format would be smaller, but `zcat` could not read it.

Recording only ends would halve the records, and lose exactly the requests that an operator asks about after a gateway's death. So starts and moves are recorded too.

## Logs

One line for each lost process, and not each generation, looked enough. With 1,000 stages on starved cores, one gateway still wrote 988 such lines in a second. The limit now sits in the log handler, so it covers every message, libraries' too.
