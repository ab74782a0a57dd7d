# Sharing connections and body memory among keys

36 slow uploads took all body memory. At the connection limit, probes got 429. With 1,024 descriptors and 160 stages, clients hung for 37 s.

## One rule for shares

An accepted stream cannot be taken back, so a lent share cannot be reclaimed by force. Fixed quotas lend nothing. Evicting uploads would serve memory but not streams, and need a second mechanism. The rule in `openai/shares.go` serves both: a key may hold its weight's part of eight times what is free. A ninth stays free however many keys flood, and holdings move toward the weights as requests end. In the tests, weights of 1 and 3 settle within 2.5% of 200 and 600 in a pool of 900, and beside 39 flooders a newcomer gets at least 160 of its 200 at once.

Its limit: beside one flooder, a key that jumps from nothing gets about 9% of the pool at once, and the rest of its half only as the flooder's requests end.

A resume cannot be verified before its body has come. Letting the header alone pass the rule would let a flooder add the header, so resumes have a reserve of their own, under the same rule.

## No connection is refused

Nobody knows whose a connection is until its request has come, so refusing at accept also refuses probes. Requests may now pin only part of the limit, and a new connection replaces the one that has been unpinned for longest.

A gateway with links to 160 stages held 322 sockets besides its clients', more than the quarter of 1,024 that was kept for it. The limit now follows the number of stages. With 1,024 descriptors, 160 stages and 1,500 clients for 12 s, it held at most 770 descriptors and served about 435 streams. No request failed, the slowest first token took 122 ms, and the slowest of 50 probes 22 ms.

## What a token and a refusal cost

These are from a shared machine with a load average of 36 to 84, so only the shares mean much. One gateway served 750 resumable streams of 20 tokens a second, at 32 to 36 µs a token. The write to the client's socket was 43 to 51% of it, and cursors 6 to 10%. net/http's chunked writer was 11 and 12% in two runs. Writing the chunk straight to the connection made that 2.4% in both.

A refusal of a prompt of about 1,000 token ids took about 130 µs in the profile. Half of that was parsing, mostly encoding/json's two passes. Refusing before the body is read would save it, but admission needs the prompt's length, both for a key's share and to count refused demand. Only a key that is over its share of connections is refused unread.
