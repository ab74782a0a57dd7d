# Smaller faults of ea9b975e

A model tester found these on real processes. [Wall clocks](../wall-clocks.md), [frozen engines](../frozen-engines.md) and [the engine's contract](../engines-that-break-the-contract.md) have their own entries.

## The keep-alive hid the next token

A comment with no blank line shares a block with the next event, and a client that skips blocks that begin with a colon got 3 of 4 tokens. A blank line breaks older releases of OpenAI's Go SDK. So a plain stream now gets an event with no text. A chunk with no choices was rejected, since many clients read the first choice without looking. A response gets an empty delta, or `response.in_progress` before its first item.

**Wrong guess:** that the proxy could copy an id from the chat's first chunk. It holds that back until the first token, so a response would have stayed silent for the whole prompt. It takes the id from the first cursor.

**Cost.** A benchmark that times the first event sees 20 s for a longer wait. Resumable streams keep their comments, which are part of their protocol.

## Slow syncs lost half of the prefix cache

The store took all of a sync's time to be for its bytes. It now leaves out the quickest sync so far. With 30 ms added to each, second turns found 16,000 of 16,000 tokens cached in three runs, against about 7,500 before. A fourth, beside other work on the same disk, found 14,000. The least of recent syncs was rejected on paper: on a full disk that is the queue itself, and the stores would bid each other up. So a disk that turns slow later is still paced as before.

## A retried install never confirmed the first start

Helm takes the second try for an upgrade. A hook at every upgrade was rejected: after the members have lost their volumes, it would give out names that nodes beyond a cut still hold. The chart now looks at Helm's own records, and has the hook only if no revision has ever succeeded. That needs Helm's default storage in Secrets.

## A dead address hid unknown models

An address that has never answered stands for any model only for the proxy's patience. **Cost:** a model whose only gateway has been down since before the proxy started gets 404 after 30 s, as it did before [the earlier fix](proxy-denies-absent-model.md).

## The idle timeout raced with load balancers

It is now 2 hours, past Envoy's hour. Idle connections were already closed first when there are too many.

## `baton usage` held every request

Summing by day needs files in order of time, and users join and rename them. Reading them twice would double the time, and snapshots change in between. So lines are dealt by id to 256 shards in a temporary file. 3 million requests took 101 MB, against 562 and 606.

## A refusal after a lost reply was billed twice

Retrying within the proxy's patience would hold a refusal for 30 s. The proxy instead keeps the ticket, and gives it to the next request that looks the same. A retry at another proxy still pays again.

## Any user of the machine could join `baton up`

It now makes a key. The rollout guide starts stages by `--directory` alone, and that must keep working from any folder. A file for each port in the user's home would go stale, and be shared by network namespaces. So on Linux the supervisor names the key's path on an abstract socket, which has neither fault.

With 100 stages on four shared cores, in two runs each: ready in 4.7 and 5.2 s against 4.5 and 4.3, with 3% more memory, and 1 to 3% more CPU while idle.

## Headings that pass for keys

Not fixed. A UUID is both a common key and a common heading. Dropping any form, or judging capitals by how English they look, would lock out keys in stored files. Such lines are now logged.
