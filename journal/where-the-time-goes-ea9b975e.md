# Where the time goes at full size: release ea9b975e

This is the table from which the work after ea9b975e was chosen. The plan is `bench/fleet/plans/overlapping.sh`, with `LAYOUT=spread` and seed 73.

It has 2,000 stages on 125 machines, 84 gateways, three members, and 100,000 streams of stock clients behind 40 proxies. It is **one run**, on guests whose network is a tunnel that uses their cores, with round trips of about 2 ms. Their hosts withheld a median 3% of a machine's CPU, about 25% from one in ten, and up to 71%. One request in 50 had its tokens checked, and none was wrong. [The causes](#the-causes) are at the end.

No earlier run at this size had proxies, or lost a gateway.

## What clients waited

Extra waits, in ms, of each stream's worst token. A row lasts until the next event.

| Event | The limit | The last stream | The 1,000th from last | Streams over 1 s | Over 5 s | Refused |
| --- | --: | --: | --: | --: | --: | --: |
| None | 6 | 1,326 | 322 | 50 | 0 | 0 |
| A stage machine loses power | 250 | 1,446 | 503 | 139 | 0 | 0 |
| One keeps a fifth of its CPU | 150 | 1,574 | 588 | 331 | 0 | 0 |
| A gateway keeps a fifth of its CPU | 250 | **3,598** | 1,208 | 1,330 | 0 | 0 |
| A gateway loses power | 250 | 1,674 | 623 | 129 | 0 | 0 |
| 41 stage machines are cut off for 10 s | 300 | **13,322** | 2,014 | 10,875 | **68** | 0 |
| **A zone loses power:** 42 stage machines, 28 gateways, a member | 400 | **21,161** | 6,841 | 50,049 | **2,376** | 0 |
| It comes back, 15 s later | 50 | **Over 36,000** | 4,324 | 6,709 | **567** | **14,207** |
| Two members freeze for 12 s | 6 | **Over 28,000** | Over 24,000 | 27,593 | **18,004** | 3 |

The last two rows overlap, and their longest waits had not ended when the run did. About 5,000 streams then had no token and no error, though the directory had been back for 20 s.

**The limits** are arithmetic. A token makes six hops of 1 ms. A silent machine costs today's nominal 200 ms to fence, and 50 to take over. A third of the stages add 50 more for 130,000 moves. A zone adds 100 for 33,000 resumes, at 0.6 ms each on the surviving gateways' 224 cores. A slow process can hand its work over, and a return or a directory's loss need stop no stream.

In the calm, the typical token waited 13 ms extra, and the slowest 1% of a load machine's worst second 118 ms. First tokens took 153 ms, and 424 for the slowest 1%. During the zone's loss and return, those became 30 and 3,206, and 288 and 6,837.

## The phases

When half, 90% and all of the machines had finished, in ms after the fault.

| Phase | A stage machine | 41 stage machines | A zone |
| --- | --- | --- | --- |
| A gateway has made its first move | 242 / 1,356 / 1,356 | 232 / 777 / 2,613 | 229 / 2,169 / 2,557 |
| It has made its last, within 4 s | 332 / 1,378 / 1,378 | 1,261 / 1,906 / 3,151 | **2,698** / 2,939 / 3,929 |
| Its last resume has arrived | | | 839 / 952 / 1,058 |
| Its last stream has a token | | 1,429 / 2,474 / 13,384 | **9,040** / 12,915 / 21,244 |
| A load machine's last stream has one | | 3,972 / 5,164 / 13,368 | 12,075 / 13,227 / 21,228 |
| Streams with no standby are back under 1,500 | | About 3,000 | About 10,000 |

Of the verdicts on a lost machine, one for each gateway that used it, 58% came within 400 ms in the cut and 37% in the zone's loss. The 33,205 resumes were all at a gateway within 1.1 s, and then waited a median 2.2 s.

| A cold start, with no load; seconds | Half / 90% / all | In two other starts, all |
| --- | --- | --- |
| Members serve | 2 / 3 / 3 | 3; 7 |
| Stages have names | 9 / 16 / 18 | 17; 17 |
| Gateways serve | 61 / 72 / **78** | 50; 92 (under load) |

**When load began 14 s after a cold start, the fleet collapsed.** It had not recovered when the run was stopped, 143 s later. Proxies counted 37,322 accepted requests, **2 completed**, 6,826 failed or lost, and 2.3 million refused. Gateways kept losing their leases, and one answered `/metrics` with 503. Stage machines were 60% idle.

On one host with 32 cores, 1,024 stages and 60 gateways were not ready after 73 s. With load waiting, gateways lost 73 leases and gave no token. Each is one run.

## What the machines did

Percent of their cores, in the first 2 s.

| Event | Machines | baton | Other work and the network | Waiting for a disk | Idle | Segments a second |
| --- | --- | --: | --: | --: | --: | --: |
| None | Stages | 30 | 15 | 0 | 46 | 60,000 |
| | Gateways | 22 | 27 | 0 | 45 | 42,000 |
| A zone's loss | Surviving stages | 30 | 20 | 0 | 40 | 113,000 |
| | Surviving gateways | 30 | 26 | 0 | 39 | 47,000 |

The rest was withheld by hosts. The survivors were two fifths idle while streams waited. **The time went to waiting for verdicts, and for each gateway's one lock.** It did not go to computing, sending or disks.

In the calm the fleet made 1.04 million tokens a second. A token took 60 µs of a gateway, 44 of a proxy, and 293 of its four stages with its share of the prompts. The model had 56% of the stages' profiles.

**Why the last were last.** In the cut and the zone's loss, nearly all of the long gaps ended with a late verdict. After the zone's return and in the directory's loss, nine in ten of them were at gateways that called themselves behind. Those were waits for others and more work, and not slow machines. In the calm, five gateways had four fifths of the gaps of over 300 ms, and the hosts of two of those withheld half of their CPU.

## More load

`plans/more-load.sh`, seed 74, once. The fleet carried 178,000 streams and 7.0 million steps a second, with stages and gateways still a third idle. It stopped there because **a proxy gives one API key only 4,444 of its 10,000 requests**, even if there is no other key. Some load machines were full by then, so the waits of this run are partly theirs. A zone's loss there cost the median stream that was hit 1.7 s, and the last 12 s.

## A whole zone on one host

`bench/workloads/zone-with-proxies.json`, then with loss only at stage machines, shows part of this with 72 stages. **Two prototypes, which were not kept, did not cure it.** These are the worst extra waits at the zone's loss, in ms, on seeds 811, 812 and 813. The runs marked † ended after that event.

| Build | 0.1% of packets lost | None |
| --- | --- | --- |
| ea9b975e | 2,313; 1,912 | |
| With no allowance for stages that fall silent together | 2,339; 1,941 | |
| And first tries at causes A to E | 2,165; 2,094. Again†: 2,546; 2,317 | 732† |
| And with no call of `health.Retry` | **972; 786; 788**† | |

With both prototypes, all failovers came together, and only about 37 resumes waited 2 s. Each resume has the stages that were given up judged anew (`steer/admission.go:220`), and waits for that. The call is there so that a stage whose link has returned is asked for its results, so removing it may repeat steps: that was not checked.

## The causes

| | Cause | Grows with | Evidence |
| --- | --- | --- | --- |
| A | A busy reader is taken for a thin cable, which delays verdicts by up to 2.5 s | Links × jitter | 4,166 bytes that were acknowledged 3.6 ms late became 918 ms of allowance. In the zone's loss 25 of 42 machines had late verdicts, and ten sat at the allowance's cap. The run did not record what a verdict waited for, so its part is inferred |
| B | Gateways race for the same free name | Gateways² | 3,570 claims for 84 names, at about 160 claims a second |
| C | A gateway that waits for its name then dials the whole fleet | Gateways × stages | 80 of 84 gateways had over 1,990 links, where 200 do |
| D | The watch takes the gateway's lock once for each event, and each event rebuilds the view | Events × the wait for the lock | An event costs 0.49 ms with 160 stages listed, and 3.5 ms with 2,000. With 40 ms of waiting for the lock, 400 claims left a view 14.6 s behind |
| E | A retry asks every stage of every cell, before admission | Retries × stages | One round holds the lock for 0.11 ms with 160 stages, and 15.6 ms with 2,000. Leases renew through that lock |

The 13 s tail of the cut was mostly a host's. All 12 gaps of over 5 s were in one cell, which moved work to a machine that had lost 55 to 65% of its CPU, and left it there.

## What follows

The machines mostly waited, so the remedy is to change how they coordinate. What a node does for one event must not grow with the fleet, nothing that keeps it alive may wait behind other work, and a silent machine or zone must be one fact.
