# A binding's named states

**The problem.** A binding had 29 flags, and any of the holder's methods could set any of them. Which of them could be set together was written nowhere.

**How the states were found.** A probe printed each combination that it met at any tick, in 1,200 seeds. Four flags of the scheduler took five combinations of their 16, which became `turn`. Those of a yield, of a standby's place and of a binding's end became `yield`, `residence` and `life`. The flags of an `Unbind` took 13 combinations, so they stayed flags, in a type of their own. 17 flags are left.

**How it was checked.** `TestSeeds` now prints one digest of all its records. That was the same before and after for 1,600 seeds of five modes. One behaviour can differ, which those did not reach: a standby that has been loaded forgets that it was once crowded out.

**What it did not do.** The holder still has over 500 methods. Most touch the memory, the store and a link together, so moving them to a binding's parts would only pass the holder along.

## Fresh seeds

40,420 seeds from 610000000 were run on c672b8cf, in every mode, and 28,000 from 620000000 on c3c5a437, in four. Eleven failed, and none gave a wrong token.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 610010021 | A replaced binding's step in flight did not count as a result, so a resume's heir ran it beside the call | Fixed |
| `tickets` 610001754, 610000069 | A holder that had seen a resume's rank told a retry's scout no length. The retry went on in another cell | Fixed |
| `juries` 610000578, 610001701 | A guest delivered an old epoch's result | Known: `guest-delivers-old-epochs-result` |
| 610018046 | A halt and two kills, and then a hung call | Known: `hung-call-holds-bystanders` |
| `prefixes` 610001937, 620001537, 620001549, 620002173 | Requests that share a prefix end a stage's processes 12 to 27 times, and a bystander fails with them | By their endings, `kills-end-request`. Only the first was read further |
| `prefixes` 620002985 | A batch request went 12 min 42 s with no progress and no ending, in an hour of lost packets with a window of one position | Not traced |

Older ones:

| Seed | Cause | Outcome |
| --- | --- | --- |
| `flaws` 880303 | An heir that was frozen when it was chosen counted among the stream's makers, and was later convicted | Fixed: an heir that has only repeated checksummed outputs is struck out |
| `flaws` 3320 | The stream began from a cached prefix of the convicted machine, so it had to fail. The simulator looked only at its route | The simulator also looks at the route of the request that left the prefix |
| `prefixes` 2265 | Seven requests end a stage's two replicas for 35 s, and an eighth stalls meanwhile | Known: `bad-request-ends-two-replicas` |
| `juries` 5001656 | It passes now | |
