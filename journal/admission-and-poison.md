# Admission by predicted wait, and trials for poison

## Admission

The release accepted work until memory ran out. At ten times its capacity, `overload` had a first token's p99 of 24.6 s, and requests hung.

A limit on the count of generations cannot serve both long prompts and long answers. So each holder learns what its engine's calls cost, and reports how late
its waiting prompts will be. A gateway refuses when that passes 2 s, or when running streams would slow down. The p99 is now 2.9 s, with 3% fewer steps a second.

Three things failed on the way:

- Tokens that wait on purpose for a rebuild counted as a standing queue, so requests were refused for half a second after a failover. They no longer count.
- The pace of prompts was forgotten within a second. It is quick while no tokens share the calls, so bursts of 40 prompts got in, and waited 9 to 13 s. It is now remembered for five.
- A fixed share for each key wastes an idle key's. Instead, a key that has had less may go further past each limit.

This rule was later reworked: see [admission-by-size.md](admission-by-size.md).

## Poison

A crash says nothing about which request in the call caused it. Failing them all punishes the innocent, and retrying them all kills every replica.
So the survivors of a crash run their next positions in small calls, and after a second crash alone, with the call announced first. A request that fails alone is refused for ten minutes.

With three replicas the verdict must come by the second death, and that has a price: an unrelated second death, during the very call that a request has to itself, convicts it.
