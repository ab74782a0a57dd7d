# Slow calls, and four strikes

## The problem

Blame had separate rules for errors, panics, deaths and hangs, with ten constants in `health` and `holder`. A call of 2 s was given up and run again, and counted as a death. So one real death then convicted an innocent request. Trials began at the resume point, so a request that crashed engines in its rebuild ended 95 processes. Sixteen bad requests in a row stopped a healthy stage.

## The rule

- A holder judges its engine, with a canary call after each failure, and exits if a call lasts 23 s. Gateways no longer tell it to quit or to abandon work. Generations outside a stuck call leave by the usual handover, which waits for a running step by itself.
- A gateway judges a request. Every failure under it is a strike, and the fourth, in a call of its own, ends it. A strike against a holder that is later heard working is void, which covers slow calls, pauses and false alarms alike.

The 23 s lie between a compilation of 20 s and the 30 s in which a generation must make progress. The price is that streams which share a call that really hangs now wait 23 s, where they waited about 1 s and had their step run twice.

## Options

| Option | Why not |
| --- | --- |
| Calls of their own from the first or second strike | Nearly all first and second strikes are innocent. By arithmetic, 40 streams on an engine of 150 ms a call would wait 6 s for each call that their repair needs |
| Convict at the second or third strike | A double fault looks exactly like poison for two strikes. The fourth leaves one round in small groups |
| Tell other gateways of every strike | Each death strikes all of a holder's streams. They are told from the second on, and when a generation ends early |
| A canary on made-up input | A healthy engine may reject it. It replays a first position that has worked, and uses zeros only before there is one |

## What failed on the way

The simulator's random runs found each of these.

- A fifth process died when a spare took over before the fourth loss was judged: a rebuild that was begun on suspicion, or a copy on its way home. A stage on trial now gets neither.
- A client that hung up just before a crash or a hang left no strike. The gateway now follows the holders of a generation that ends early, until each is heard working.
- On a lossy network, four silent holders ended an innocent request. A spent generation now waits until they are gone or back.
- A death in a trial once counted at every stage, to limit a request that is bad at several. The third of three lost replicas then counted twice or more, and ended an innocent request in 15 of 100 runs. Now each stage counts alone. A prompt that is bad at all of four stages ended up to 10 processes before, and up to 16 now. Eight are unavoidable, since its first two rounds look like two lost replicas.
