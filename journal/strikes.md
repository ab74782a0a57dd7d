# Slow calls, and four strikes

## The problem

Blame had separate rules for errors, panics, deaths and hangs, with ten constants in `health` and `holder`. A call of 2 s was given up and run again, and counted as a death. So one real death then convicted an innocent request. Trials began at the resume point, so a request that crashed engines in its rebuild ended 95 processes. Sixteen bad requests in a row stopped a healthy stage.

## The rule

- A holder judges its engine, with a canary call after each failure, and exits if a call lasts 23 s. Gateways no longer tell it to quit or to abandon work. Generations outside a stuck call leave by the usual handover, which waits for a running step by itself.
- A gateway judges a request. Every failure under it is a strike, and the fourth, in a call of its own, ends it. A strike against a holder that is later heard working is void, which covers slow calls, pauses and false alarms alike.

- A strike stands until what failed has been done again: by two tokens for a step, and by a whole new copy for an export or an import. The fourth in a transfer ends the request's transfers, and the request goes on.
- Two panics at one position end it sooner, if the engines are on different machines and have passed their canaries. A holder tells of a panic only after those.

The 23 s lie between a compilation of 20 s and the 30 s in which a generation must make progress. The price is that streams which share a call that really hangs now wait 23 s, where they waited about 1 s and had their step run twice.

## Options

| Option | Why not |
| --- | --- |
| Calls of their own from the first or second strike | Nearly all first and second strikes are innocent. By arithmetic, 40 streams on an engine of 150 ms a call would wait 6 s for each call that their repair needs |
| Convict at the second or third strike | A double fault looks exactly like poison for two strikes. The fourth leaves one round in small groups |
| Tell other gateways of every strike | Each death strikes all of a holder's streams. They are told from the second on, and when a generation ends early |
| End a request whose state cannot be copied | Every loss of a holder with a standby is such a strike, and a step never fails. Going on without copies costs an innocent request only time |
| Announce every export, as a trial's calls are | Copies are frequent. A gateway knows which it has asked for, so only paging, long transfers and a trial's imports are announced |
| Let any standby clear a strike in a transfer | One that begins during the repair can catch up short of the bad position. So a new copy waits for one token |
| A canary on made-up input | A healthy engine may reject it. It replays a first position that has worked, and uses zeros only before there is one |

## What failed on the way

The simulator's random runs found each of these.

- A fifth process died when a spare took over before the fourth loss was judged: a rebuild that was begun on suspicion, or a copy on its way home. A stage on trial now gets neither.
- A client that hung up just before a crash or a hang left no strike. The gateway now follows the holders of a generation that ends early, until each is heard working.
- Tokens cleared the strikes of an export, so each new standby ended another process: 434 to 470 in two minutes, where it is now 4. An import that failed with an error held a drain up until the request ended.
- A resume ran beside the generation that it had taken over, and its tokens cleared that one's strikes, though it had never rebuilt anything. A generation now clears only its own, and takes the others over when it is struck or rebuilt.
- Told of at once, the panics of two broken engines convicted an innocent request in 50 of 100 runs.
- On a lossy network, four silent holders ended an innocent request. A spent generation now waits until they are gone or back.
- A death in a trial once counted at every stage, to limit a request that is bad at several. The third of three lost replicas then counted twice or more, and ended an innocent request in 15 of 100 runs. Now each stage counts alone.

## What cannot be had as well

Each figure is from the simulator unless it says otherwise.

**Sparing one of three replicas from a request that exits.** It would have to end at its second death, which is what two kills look like. With a limit of two, real processes lose two holders instead of four, and an innocent request gets 422 in 412 of 1,000 double kills.

**A token within 5 s for streams that share a hung call.** For 20 s the call looks like a compilation, so its steps may not run elsewhere and its engine may not be ended. They can be spared only by not sharing it. With prompts in calls of their own, a hung prompt held real streams up for 1.1 s instead of 24. But the first token's p99 in `device` rose from 248 ms to 1,856 at best, against a goal of 800, and a token that hangs would still share its call.

**Four processes in all, over all stages.** A prompt is in every stage at once. If it is bad at an earlier position in each later stage, its first try ends them all: six of six within 25 ms. That looks like a lost replica, and it takes two more tries to tell it from a double fault, so no rule can promise fewer than the stages plus two.

| A prompt that exits at each of four stages | Processes |
| --- | --- |
| At the same position | 4 |
| At random positions, 40 runs | 6.4 on average |
| At worst | 16 |

Trying one stage at a time would lower the worst to 6 if it began after one lost replica, and to 10 after two. It was not built: it makes those repairs up to four times as long for innocent streams, and brings long ones nearer to the 30 s limit.
