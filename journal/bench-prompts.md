# What baton bench sends, once prefixes are reused

**The problem.** `baton bench` cut every prompt from one of 62 texts that the model had written beforehand, so checking a token cost a
comparison. A cluster that reuses the longest stored prefix would find nearly all of those prompts stored. Its speed would look
better than users' traffic gets, and `cached_tokens` would say nothing about conversations.

| Option | Why not, or what it costs |
| --- | --- |
| Keep the texts, and print the cached share | The default figure would still be wrong |
| A salt or a sampling seed for each request | A model whose state ignores sampling shares it anyway. A new request field could not be sent to the release, nor express a trace whose prompts share a start and then part |
| New prompts, checked during the run | Takes as much CPU as the cluster, from the process that times the waits |
| New prompts, and a sample checked afterwards | Chosen. A large run checks only a part of its tokens, and says how many |

`--scripted` keeps the texts, for runs whose point is that every token is right. `baton chaos` always uses them.

The sample holds at most 8 million tokens. Each request draws a lot, and when the sample is full the upper half of the lots goes,
so early and late requests have the same chance. Prompts differ from run to run whatever the seed, or a second run would find the first one's stored.

## The sweep

`bench/sweep.sh` starts a new cluster for each load, so that one load's backlog is not charged to the next. Capacity is what 200
closed-loop clients complete. A point lasts 25 s, and requests still waiting 3 s later are hung up on, so it cannot show a wait over 28 s.

One run of 24fc50b, on 8 cores of a busy machine, took 209 s and found a capacity of 54 requests a second:

| Load | Goodput, tokens/s | Refused | First token p99, s | Between tokens p99, ms |
| --: | --: | --: | --: | --: |
| 0.5 | 2,470 | 0% | 0.4 | 28 |
| 0.8 | 3,821 | 0% | 0.9 | 29 |
| 1 | 4,679 | 0% | 2.6 | 34 |
| 2 | 4,532 | 47% | 17.5 | 35 |
| 5 | 3,731 | 84% | 18.8 | 43 |
| 10 | 4,342 | 92% | 18.8 | 44 |

## The example autoscaler

It adds replicas at once, and removes them only when none of the last 20 readings wanted them. Two runs of the 180 s day, on shared cores:

| Load average on 32 cores | Most replicas | Changes of direction | Completed | Refused | Failed |
| --- | --: | --: | --: | --: | --: |
| About 19 | 7 | 1 | 8,142 | 0 | 0 |
| 59 to 79 | 8, its limit | 3 | 7,435 | 315 | 0 |

A day has one change of direction. In the second case other work took the stages' CPU in bursts, which probably moved the cost of a position, and so the figure.

## Traces from spreadsheets

`01/02/2024` has two meanings, but only the differences between times matter. So the column is read both ways, and the file is
refused only if both readings fit and disagree. Excel saves a time with fractions as `15:46.7`; the hour is then taken to be the one
nearest to the row above. `1,000` and `1.000` are refused with their line, since each is one in some countries and a thousand in others.
