# What the longest waits after a zone's loss are made of

A scratch build of 605aeaa0 logged when each stage of a stream was given up, replaced and level again, and what each timeout was made of. It ran on the guests of [the second round](last-measurements.md#the-second-round). Times are in ms after the fault. None of these causes was fixed.

## A zone is killed after another has drained

Seed 93303 of `zone-loss` had twice cost over 1,000 ms. It now cost 366, so that wait itself was not caught. Exits were seen within 52 ms.

But the survivors took over 22 to 412 stages each, against 103 to 181 at the power loss and the cut. Another zone had returned from its drain 22 s before. Streams that were older than that could have their standbys only in the third, and nothing moves a standby that is safe where it is. 21 of them had to come from a disk, and the two slowest streams waited 210 and 240 ms for those.

Such machines have no CPU to spare, which probably explains the spread. It is not the whole cause: two later seeds with that order of faults cost 205 and 270 ms. Spreading standbys after a zone's return would be a new rule, and would copy half of them again.

One more run, with a quarter of the guest's CPU withheld, cost 1,694, 1,405 and 2,755 ms for a drain, a kill and a shortage.

## A zone is short of CPU

Two runs cost 622 and 588 ms. Standbys were within 20 positions, so neither copies nor rebuilds are the cause. Each starved machine is judged by itself, once all its processes have reported. In one run the first verdict came at 268 ms, and the median stage was asked to hand back at 514. That took a starved process up to 130 ms more. The worst streams had three or four stages in the zone, and waited for them in turn.

## A zone falls silent while a gateway dies

This event of `whole-zone` costs either about 430 ms or over 1,200. Four logged runs on quiet hosts gave 1,205, 449, 1,514 and 414. Three with 2 to 13% withheld gave 608, 1,542 and 440.

In the slow ones, silent stages were given up only after 0.9 to 1.4 s. In the 1,514, the gateway counted 12 of 17 machines as strained, which is as many as survived. That stretches the timeout to 1.1 s (`health/strain.go`), and the question to witnesses waits with it. No crowding was reported.

The first guess was that the gateway took its own stall for the others' lateness. But in the disturbed runs it had been awake, and both gateways saw the survivors answer up to 170 ms late, before any takeover. The resumes are the likely load. Ignoring such lateness would risk running steps twice in [a fleet that is late everywhere](a-late-fleet.md), so the rule stayed.

The kill in those runs cost 626, 350, 401 and 329 ms, and 732, 938 and 582 when disturbed. On the quiet hosts, the last stage was given up at 165 to 211 ms. In the 626, the slowest replacement's core was full.

## `real-bytes`

One run cost 381, 640 and 434 ms, with a p99 of 398 for extra waits and 2,540 for first tokens. The 640 came four seconds after the freeze. No stage of that stream moved meanwhile, nor in the 434. A prompt may double a call of 50 ms, and a token can wait for one such call and ride in the next, at each of four stages. That allows 600 ms with no fault.
