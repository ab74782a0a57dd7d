# Dividing the fleet into cells

Every gateway dialled every stage twice, heard of every stored turn, and went through the whole fleet fifty times a second. At 1,000 stages a gateway had 2,004 sockets to other nodes. [The first cells](cells.md) were given up because they lost 43% of the prefix hits behind a plain load balancer.

A gateway now lists only its cell, and a request is relayed to the cell that has its state. This added about 2,200 lines of product code and deleted almost none.

## Who is in which cell

Each gateway works that out alone, from the directory. Machines and gateways are dealt by rendezvous hashing with a bounded load for each zone and stage. Two gateways that disagree merely share some stages, as all did before.

These other ways were rejected on paper, and none was built.

| Way | Why not |
| --- | --- |
| Runs of replica numbers | Numbers often follow zones, so a cell would lie in one |
| A plain hash of the machine | With ten machines to a cell, many cells would have over half of them in one zone |
| A plain hash of the replica | It splits machines, and a gateway judges a machine's cores and its loss by the stages that it sees there |
| Overlapping windows on a ring | They need no borrowing, but a flood spreads along the ring, and a resume has no fixed place to search |
| A cell in each stage's record | Somebody must write it and even it out, which needs the directory |

No function of the present roster can tell a fleet that has lost a zone from a smaller fleet. So a name counts for five minutes after it has left, and a new deal waits until the directory has been still for 5 s. The loss of a zone and its return then move nobody.

With 2,000 stages on 125 machines, cells have 40 to 44 peers of each stage. Of 20 machines that joined in turn, the median moved 32 other processes. The worst two moved 492 and 581, and the number of cells rose twice on the way. Stages that were scattered over 250 machines at random gave cells of 34 to 46 peers while the zone's count came first in placing the leftovers. Placing the largest first changed nothing by itself. Adding the zone's count to the cell's gave 38 to 46.

## Finding a conversation's cell

Hashing a conversation to a cell would relay eleven first turns in twelve, and all traffic that never has a second turn. A sharded index of prefixes would need its own upkeep, and links between all gateways. Neither was built.

Each gateway already has its cell's index. So the gateway that gets a request asks one gateway in each other cell. The answer also says whether that cell has room, whether it knows the request as harmful, and that its gateway is awake. This cost does grow with the number of cells: at twelve it is under 1% of the messages.

The relay runs over the links, and not over HTTP. So all streams between two gateways share one connection and its writes, a request is parsed and billed once, and the simulator runs the real code. The gateway that has the client resumes the stream if the other one fails, so a client that cannot resume is exposed to no more failures than before.

## Results

Each figure is one run.

The simulator ran machines of 16 stages in three zones, whose engines differed in speed by up to three times. It ran a tenth of 50 streams for each stage, each at ten times the cost, and with small states. So compare only within the table. Each turn of a conversation went to any gateway.

| Simulated | Connections a stream | Frames a token | Stage CPU a token, µs | Gateway CPU a token, µs |
| --- | --: | --: | --: | --: |
| 160 stages | 5.1 | 2.93 | 2,101 | 172 |
| 2,000, before (dbb451e) | 21.3 | 6.46 | 2,200 | 274 |
| 2,000, in 12 cells | 5.5 | 3.04 | 2,239 | 176 |
| Conversations, 160 stages | 6.0 | 7.29 | 2,240 | 313 |
| Conversations, 2,000 in 12 cells | 6.5 | 8.22 | 2,330 | 367 |

For each stage, the conversations at 2,000 reused 104% of the positions that one cell's did. Cells made the 99th percentile of first tokens worse at 2,000, from 940 to 1,074 ms. At 480 stages, the cut of a zone cost 377 ms against 352 before, and its kill with its gateways 439 against 369. Other changes lie between those two versions too.

Real processes ran on one host of 32 cores, with `bench/fleet-cost.sh`. A busier host batches more, which flatters the larger fleet.

| Real | Sockets a stage; a gateway | Packets a token | Stage; gateway CPU a token, µs | Prompt tokens cached |
| --- | --: | --: | --: | --: |
| 160 stages | 15; 330 | 9.95 | 651; 356 | |
| 1,000, before | 73; 2,004 | 9.13 | 588; 359 | |
| 1,000, in 6 cells | 16; 359 | 8.77 | 548; 303 | |
| The same, later and with juries | 33; 512 | 8.38 | 508; 292 | |
| Conversations, 160 stages | 15; 328 | 20.3 | 1,332; 788 | 79.0% |
| Conversations, 1,000, before | 77; 1,822 | 28.3 | 1,294; 579 | 78.1% |
| Conversations, 1,000 in 6 cells | 24; 352 | 18.2 | 1,026; 530 | 78.6% |

With five changes a second at 1,000 stages, the worst extra wait was 5.5 and 7.8 s before. It was 4.3 s with cells, and 2.5 s in the later version. The goal of 1 s is not met. **Both runs of that later version also refused a few requests with 503,** because a gateway could not reach the directory. The one with no fault had a wait of 3.9 s. The cause was [in the juries](bugs/late-jurors-were-dialed.md).

Later runs of that load, which also freezes stages and kills ten replicas at once, gave these worst extra waits in ms:

| Version | Around second 30 | Other churn and freezes | Ten replicas killed | Refused |
| --- | --: | --: | --: | --- |
| 4184008 | 905 | 1,522 | 4,303 | 15 |
| 992cefde | 2,560 | 815 | 1,565 | Some, with 503 |
| With changes of jury spread out, and another seed | 810 | 1,131 | 1,563 | None |

One more run of the last version was cut off with no verdict, on a host that withheld a third of the CPU. In the kill, the worst stream's four stages moved one after another, over 1.4 s, though three to five cores were idle. That is not explained. In a small copy on four cores the cores were full, and half of the extra time was in the engines.

`BenchmarkPolicy` times one gateway, in µs.

| Work | 160 stages | 10,000 in one cell | 10,000 in cells |
| --- | --: | --: | --: |
| Route a request | 2.7 | 18 | 2.5 |
| Look at the holders, and route one | 25 | 3,144 | 39 |
| A stage restarts | 179 | 10,852 | 163 |
| A stage changes its machine, and the fleet is dealt | 585 | 48,753 | 13,240 |

## What went wrong

- **A system prompt drew the fleet to one cell.** Stages announce a short prefix only when a prompt happens to end in it. The one cell that had such a prefix won every new conversation. Three cells hid this. With twelve, some machine was always full, and the 99th percentile of first tokens was 3.0 s in place of 0.5 s. A prefix now draws eight requests through each gateway, and that figure is 0.57 s.
- **A frozen gateway ran steps twice.** The generation's owner took it for a client that had hung up, and stages kept the results for 5 s. After a pause of 15 s, 165 steps ran again. Stages now keep a relayed stream's results for 30 s.
- **Two resumes fought.** A gateway resumed any superseded stream that asked for no new cursors, though it had come with one. One completion had ten generations.
- **Room to spare was judged by a tiny request.** A flood then made a small neighbour refuse 20 of 90 of its own requests. Judging the request itself made that none with the same seed, but 19 with another. The rest was [a wrong guess at the answers' lengths](bugs/flood-fills-other-cell.md).
- **Disagreement was not quite harmless.** A gateway that starts soon after a loss has other cells. Its search could miss state that had just moved, and 34 steps ran again. Gateways now publish a digest of their deal. A resume whose state has moved searches every cell if its last owner's digest differs.
- **Cells were blamed for lost prefixes.** On a host that was short of CPU, 9 of 69 turns missed theirs. Six had reached the right cell. The other three came within 21 ms of their last turn's end, probably before a stage had told of it. Side by side, three cells found 95 of 96 and one cell 114 of 117. With the cores overloaded, they found 73 of 76 and 79 of 83.
- **Borrowing at the first suspicion** made a gateway dial its neighbours for nothing. It now waits until the holders are likely lost.

## What still grows with the fleet

Every gateway watches the whole directory, and a deal goes through all members under the gateway's lock. A stage's first readiness check asks every gateway, and so do the live page and `baton trace`.
