# Preempting a generation at rest

## The problem

[Preemption](preemption.md) happened only after a token. A victim that could not give one lost its state at one stage, and was repaired there alone. Five tests showed waits of 6 to 20 s. Their traces had four causes:

1. A prefill could not be preempted, so a stream waited for all of it.
2. A stream that waited for one stage's memory looked stalled to the others. They took its state, and even its saved chunks.
3. Each stage had its own line, which a binding joined only with its first input. So stages served different generations next.
4. A preemption ended the standbys.

## The design

**A generation leaves when no step is between two stages.** The gateway pauses the first stage, which says how far it has got. Once that many positions have come out of the last stage, the gateway frees all stages. A token is just one such moment, so its own path was deleted. `Owner.Preempt` and `Owner.CallOff` are verbs for the policy, and the simulator also calls them at random.

**It returns at all stages or at none.** Each binding joins its holder's line when it is made. The gateway sends no new position until all the old ones have passed every stage again. Until then the generation can leave at once, and loses nothing. One that has gained nothing goes only behind the generation that it made way for.

**Standbys leave their state too,** under the same names, and the next launch puts its copies there. A resume learns the names from the binding that it takes over.

A holder only asks, since only it sees the generations of all gateways. `chooseVictims` is a pure function of each occupant's age, size and use. A rank for batch work would go into `seniority` and `outranks`.

## Figures

All are from the simulator. These are the longest waits in the five tests.

| Test | Before | After |
| --- | --: | --: |
| A loss just after a preemption | 13.2 s | 3.1 s |
| Three stages and two streams | 16.2 s | 3.3 s |
| Sixteen stages | 6.9 s | 4.8 s |
| Behind a prefill of 12 s | 13.7 s | 3.0 s |
| Four times the survivor's memory, a slow link and no standbys (the limit is 15 s) | 19.6 s | 8.9 s |

`overfilled` draws up to four stages, and more long streams than fit. The table is for seeds 0 to 59 and 1000 to 1059. Each cell has the runs with a wait over 5 s, the worst wait, and the mean time until all streams had ended.

| Loss | Paging (4184008) | Before | After |
| --- | --- | --- | --- |
| None, 30 runs | 15, 10.0 s, 365 s | 10, 28.6 s, 110 s | 0, 3.8 s, 104 s |
| A stage, 60 runs | 26, 162 s, 251 s | 31, 27.4 s, 111 s | 5, 11.4 s, 118 s |
| A gateway, 30 runs | 16, 10.0 s, 366 s | 16, 28.2 s, 118 s | 0, 3.8 s, 104 s |

The simulator ends a run after ten minutes, which cut some of paging's short. Both sets of seeds guided the work. Seeds 3000 to 3059 did not: two of them, which lost a stage, waited over 5 s, and one 10.7 s. Seed 2058 waited 21 s, in nearly the last version.

Four recorded runs on real processes had 507 preemptions and 34 faults. No token was wrong, and the worst wait was 1.4 s. Their streams were too short to be saved. The outside checker took four last-stage positions for steps run twice. Its own record shows each token decoded 132 to 464 ms before the repeat, so they were rebuilds. It goes by a token's value, which came again later.

## What each rule gains

Each row was measured with only that rule removed, or just before and after it was added. Counts are of runs with a wait over 5 s, among 60.

| Rule | With it | Without it |
| --- | --- | --- |
| A binding is in line before its first input | 3 | 5 |
| A victim borrows memory for the step that it has begun | The worst wait is 7.6 s | 14.5 s |
| A victim that has gained something goes to the back | 3 | 10 |
| A resume takes the next launch, and not the preempted one's results | 8 | 11 |
| Smaller generations stop passing one that has waited a second | None of 10 fails | 2 fail |
| A saved chunk is no cached prefix, so it outlasts its maker | The worst wait is 8.1 s | 28.4 s |
| A wait goes on counting across a preemption | Under 3 s | 3.2 s |
| A saved victim runs a quarter as long if another is about to be late | 5 of 30, and all end in 127 s | 9, and 114 s |

The last row is a trade of speed for the 5 s. Where three streams share the room of one, they take up to two thirds longer.

One test got worse. A stream that cannot grow beside large fields now leads to a wait of 4.1 s, where it was 2.6 s.

The time that a dear victim got for a move no longer gained anything, and was deleted. So was the rule that waited for results to expire.

## What went wrong

- The code grew by about 490 lines outside tests, where the aim was fewer rules. Handing every stage over to itself would have needed no second launch, but heirs rebuild one after another when logs are gone. Unloading running bindings in place is paging under another name. Neither was built.
- Sending every victim to the back of the line starved those that were preempted before their first new position.
- The outputs of a returning stream counted as memory that could not be freed. With large logs, the oldest stream then waited 5 s for younger ones that waited for it.
- The cache's own estimate of whether a save pays could overrule the decision to save a victim.
- The scheduler puts a resumed prompt last until memory is short, and never looked again. The old evictions had hidden that.

## Still failing

`preempted-stream-waits` now needs a loss in a fleet that was overfilled already. A first prefill can run seconds ahead of the stage that is full, and must pass it before it can leave. A holder that is full can also have dropped a standby. A rebuild after a loss is not preempted halfway, since a disk that loses its saves would then keep it going for ever.

## Refusals in `dense`

The replay refuses 389 requests, where 4184008 refused 126. Of those, 233 are for the room that is kept for a loss, and all follow the freeze at 85 s. None of them lacked room itself. The freeze causes a few refusals, so admission keeps its tenth for an overload, now of what a loss would leave. The workload needs 90 to 95% of that, so the overload lasts. It then runs 471 to 486 streams of 500, which is within the eighth that eight machines may lose.

## An heir with no room

Two more causes of `preempted-stream-waits` were found later. Each row adds one change, and has the 200 seeds from 0 to 399 of `overfilled` that lose a stage.

| Change | Runs over 5 s | Worst wait |
| --- | --: | --: |
| None | 15 | 14.5 s |
| An heir that is preempted before it has loaded its standby keeps those chunks | 13 | 6.4 s |
| `Activate` says how long a returning stream has waited, so its heir does not begin to count again | 9 | 6.4 s |
| Not kept: others make way after 3 s, in place of 4. All streams then took 16% longer | 7 | 5.8 s |

Saving an heir that had yet to match its checksum changed nothing. Seeds 5000 to 5399 did not guide the work. Nine of their 200 waited over 5 s, and one 11.0 s. Those were not traced.

No policy can end the issue for every overfilled fleet. If n streams share the room of one, some stream waits for n - 1 loads from the disk, or for as many rebuilds with no disk. Nothing bounds n but admission by `max_tokens`, which [refused far too much](preemption.md). These runs skip admission. Their waits are still above that floor, so they could be shortened further.
