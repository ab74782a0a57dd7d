# The seventh check of the promises

Tiers, guests, the proxy's shared connections and a new search for a resume's state landed together. A model that wrote none of them recorded clients' requests and engines' steps on real processes, and judged the records with its own code. `baton audit` gave a second opinion.

There were 91 runs of about 40 s, on successive commits as fixes came in, with 1,292 faults and 49,250 requests. Of 2.8 million checked tokens, none was wrong unless a machine had been made to compute wrongly. 34 runs failed, for the finds below or for mistakes of the checker. Each run had at most two cores of a busy host, so the waits are no benchmark.

## What was checked

| Promise | How | Result |
| --- | --- | --- |
| A request cannot raise its tier, and a resume keeps it | Many requests, and every client's resume, asked for `priority` | Held |
| Batch work yields to higher tiers, which keep the 5 s | Batch clients kept the memory full, and chats came in bursts | In 16 runs the worst wait was 2.5 s. One of 1,591 chats got 429, and its prompt needed half of a stage's memory |
| Usage adds up to what clients got | Each request's lines were compared with its answer, and their sums with `baton usage` | 10,474 bills were exact, but one request had a second |
| A proxy shares connections, and a slow reader holds up nobody | The kernel counted the sockets. Readers stopped for up to 4 s or hung up, beside faults of gateways and of their links to the proxy | Shared in 188 of 189 looks in two runs. 109 readers fell 100 kB behind, and no other stream waited 5 s |
| A node that restarts in an outage serves, and takes its name later | It had to be ready in 10 s, and guests had to compute answers | 672 guests, and most of the finds |
| `baton member reset` and a second cluster cost clients nothing | The guide's steps, under load | Held when nothing else failed |

## What was found

| Find | Outcome |
| --- | --- |
| Evicted batch work forgot an output that it had only sent, and computed it again. It took no fault | Fixed |
| A stage and its reader both move with no copy, and a result that was accepted but not used is dropped | `moved-reader-drops-result` |
| Guests took their names 0.2 s before a second outage, and had no jury. Four lapsed together, and nine steps ran twice | Fixed |
| A resume missed its state on a guest that its gateway did not know, in four runs | Narrowed to `cell-of-guests-redoes-step`. It did not show in six runs after that |
| A gateway evicted a healthy machine 110 ms after its own cut had healed, and two steps ran twice | The cores were overloaded, and 59 more such cuts did not repeat it. A suspect now gets its time anew |
| A request whose acceptance was lost on its way to the proxy was billed twice | `lost-acceptance-billed-twice` |
| After a lone gateway's restart in an outage, nothing was served until the directory returned, 28 s later | `resumes-hold-lapsed-stage` |
| A gateway that lost the directory between its first view and its claim never became a guest | Fixed |
| In cells, some guests served but were never ready. They asked only the last gateway that had invited them | Fixed |
| `/tokenize` through the proxy gave 503 once its answer passed 1 MiB | Fixed |
| A negative `OTEL_BSP_MAX_QUEUE_SIZE` made a gateway panic | Fixed |

Neither the audit nor the simulator saw the first two, since both take a result for delivered once a binding has accepted it. The sixth check left such cases to the audit, which therefore could only pass them. The known issue's test counts the steps whose input came from a rebuild. Eighteen steady workloads had none. It took bursts of chats into a full memory.

## With only the manual

- **Calls on endpoints.** A service that removes no duplicates told a database of every run. In 28,328 calls and 117 faults, no call ran twice without a crash between, and no stale state was served. The faults were moves, kills and freezes, also in mid-move and of spares and the directory. The check caught both of two planted bugs.
- **Counting tokens.** Nine kinds of request gave the count of their `usage`, directly and through the proxy, and nothing was billed. Of 40 odd bodies, only the largest went wrong, as above. An empty prompt counts as 0 tokens, though a completion refuses it.
- **Traces** arrived over HTTP and gRPC, under the caller's parent and with no text. With a collector that hung, the slowest of 10,000 requests took 0.15 s, and gateways drained in 2.1 s. Traces arrived again once it answered.
- **Shares** of 10% and 50% got 53 and 297 of 600 conversations. The same 53 stayed through an outage, restarts and a wipe.
- **`baton status` in an outage** needs `--gateway`, unless it has seen the cluster before. The manual did not say so, though the error does.

## Where the checker was wrong

It took a last stage's first result for unused if any gateway decoded that token again within 200 ms. In one record that was another request's decoding, after the client had the token. In another it was an answer that spelt out its log-probabilities as it ended. Both are now left out. When the first record's repeat is moved 8 ms earlier, it still fails. A third case is still a false alarm: an answer that is not streamed, and changes its gateway just after a rebuild.

It also charged baton with the 2.5 s that its own client gave to a second frozen gateway. The first versions of the new checks counted idle sockets, took guests for jurors, and gave a guest gateway less than its 3 s to start.

## Leads with no test

- Batch work leaves a stage that is judged slow by a full rebuild, even at a peer with no room. One stream moved six times in 115 ms.
- A gateway gave one 503 just after five of six holders of both stages had been killed, in cells and with no directory.
- A stage's drain took 26 s when two outages followed each other.

## Not checked

No run lasted the ten minutes after which batch work stalls. Cells had two replicas each, and no proxy had more than 36 streams. The scenarios were never all played on one commit.

## The whole list on one commit

On 8e636cdd with seed 7741, 6 of 88 runs failed, and both planted bugs were noticed. 3.1 million tokens were checked, and none was wrong unless a machine had been made to compute wrongly. None of these was traced to its cause.

| Run | What broke |
| --- | --- |
| All gateways are cut off, with no directory | 28 repeats of a healthy stage's step |
| A host is drained from a full fleet | A resume that was preempted again and again repeated two steps |
| Cells with no directory | 13 refusals, and three first tokens after over 8 s, around a gateway's pause |
| A lone gateway restarts with no directory | It served only after 32 s: `resumes-hold-lapsed-stage` |
| Bad requests under churn | Ten refusals, while all six replicas of a stage had crashed |
| Bad requests that crash | Two prompts counted as barred. In the one that was read, the checker's own client had hung up |
