# Pacing copies by their own delay

On the brief's fleet, on separate machines, one machine's loss cost up to 4.5 s, and the loss of a third broke the 5 s promise. Copies were six times the bytes of the activations, and tripled after a loss. Tokens and heartbeats queued behind them, healthy machines were blamed, and that started more copies. The budget watched only the CPU.

[The other design](store-for-each-machine.md) is a store process for each machine. [The detector](one-timeout.md) changed at the same time.

## Method

Real runs are of 160 stages on 20 eight-core guests, with 8 gateways and 6,000 streams. The guests' network is a tunnel that takes about 1.3 of their cores. A debug build logged each stage's rate, round trips and uncopied state every second, and the moves behind each long wait. Each figure is the worst extra wait in ms, from one run, unless it says otherwise. The hosts were noisy: some guests lost up to 37% of their time, and two were replaced.

## Floors

A position is 1,284 bytes to copy and about 92 µs to compute. A stage holds about 217,000 positions, so a machine holds 2.2 GB, or 160 core-seconds.

| Event | What it needs | Floor |
| --- | --- | --: |
| No fault | Five hops, each of which may wait for a core | 50 to 100 ms for the worst stream of each second |
| A drain | One round trip to hand back, and one to seal, for each stage that moves. The standbys are loaded already | That, plus about 20 ms for each stage |
| A machine's loss | One permit (120 ms), the step delays of the token that was lost (20 to 80 ms), two round trips, and about 10 positions for each of 15 to 30 streams at an heir (15 to 30 ms) | About 215 ms |
| Protection after it | 4.4 GB, over 19 machines that may each copy about 150 MB/s more than usual | 1.5 s |
| A sick machine | Three samples of 30 ms, a round of polls, and a hand-back, all at a fifth of the speed | About 250 ms |
| 7 of 20 cut off | The stages that lose both copies: 8 to 14% of 1,100 core-seconds, on 104 cores that spend a third of their time on tokens and packets | 1.3 to 2.2 s |

The last row holds for neighbours. Seven machines drawn at random lose both copies of 32% of their state wherever it is, which is about 5 s. No such run was made.

## The rule

Gateways bind every standby that they want at once. Each stage has one rate, which paces what it exports, what it grants to its peers and what it loads. The rate halves when more than three in four of its copies' round trips queue beyond a target, and grows by a tenth in each 50 ms in which it is used.

The review said that copies share a connection with tokens. They never did: a copy passes between peers of one stage, and a token between neighbouring stages. What they share is the cable.

## Each mechanism by itself

These are the simulator's mutants, each with one mechanism taken away.

| Mechanism | Test | With | Without |
| --- | --- | --: | --: |
| The rate | A drain on a 300 Mbit/s cable, one seed | 115 | 262 |
| Its feedback from delay | The same | 115 | 311 |
| Furthest behind first | The most uncopied positions of one generation, 1.5 s after a peer appears | 210 | 1,869 |
| Rest after an export | First token, with exports of 12 ms | 979 | 1,703 |
| Longest rebuild first | The wait of the longest of twelve | 879 | 1,350 |
| Racing a rebuild | The worst wait of those | 1,567 | 2,577 |
| No new standby on a machine that rebuilds | Two of six one-core machines lose power; the mean of six seeds, which was 1,696 in the release | 1,567 | 1,880 |
| Probation | Failovers, when a machine returns and stalls four times | 0 | 51 |

## On separate machines

Each row adds to the one above. The layout is spread, with CUBIC, unless the row says otherwise.

| Change | Drain | Kill | Power | Freeze | Sick | 7 cut off |
| --- | --: | --: | --: | --: | --: | --: |
| The release, three runs on another day | 248 to 473 | 585 to 1,635 | 1,454 to 4,030 | 1,601 to 4,461 | 1,089 to 2,544 | 5,427 to 14,579 |
| The rate, with no cap | 178 | 318 | 843 | 266 | 592 | 6,663 |
| A cap, and partners opposite on the ring | 174 | 572 | 419 | 379 | 861 | 21,327 |
| Partners spaced by rank; the sender's exposure sets the target | 1,256 | 1,782 | 1,150 | 1,923 | 1,128 | 6,814 |
| Partners spaced by distance; one guest lost a third of its time | 229 | 553 | 1,375 | 2,024 | 3,009 | 11,838 |
| Standbys avoid a receiver that is behind; packed, BBR | 357 | 558 | 739 | 346 | 793 | 2,650 |
| Four samples for a verdict; the new detector | 197 | 547 | 512 | 723 | 1,071 | 4,940 |
| Probation; longest first and racing | 161 | 351 | 294 | 297 | 323 | 8,519 |
| Rebuilds start with a small window; two runs of the cut alone | | | | | | 2,761; 1,875 |

[The manual](../docs/performance.md) has the final runs.

## What went wrong on the way

- **A rate with no cap** went to 150 MB/s at whichever process looked idlest. Its machine then dropped packets, and TCP's 200 ms timer set the worst wait. Twice what the engine can compute is enough to protect a machine again in a few seconds.
- **Partners opposite on the ring** were meant to survive the loss of neighbours. But ten of them are five machines. When two of those drained, the other three got two thirds more than they could take.
- **Spacing partners by rank** among the replicas on other machines resonated with two replicas to a machine: odd replicas got all the standbys.
- **A receiver that knew only its own exposure** throttled senders that had much to lose. Each copy now carries its sender's.
- **One late sample counted as a queue.** At a low rate an interval has one or two samples, so the rate fell further the lower it was. Asking for four then reacted too slowly on a real queue: the simulated drain averaged 182 ms over twelve seeds. Halving instead of taking a quarter off gave 103. Slower growth, a lower ceiling for the target and a band with no growth gave 150 to 200.
- **Growing whenever half of the rate was used** banked room for a burst, which now and then overflowed the cable. Over 36 seeds the drain averaged 117 ms, and cost at most 431. Growing only at three quarters gave 88 and 163. Half the window gave 93 and 308, half the interval 76 and 276, and halving on any round trip over 40 ms 95 and 152.
- **A guest that was short of CPU** took copies slowly, so a tenth of everyone's standbys were far behind, and it was then the heir of them all. New standbys now pass over a receiver that keeps senders waiting.
- **Furthest behind first does not help when the cable can never keep up.** On ten simulated seeds at a third of the need, the median wait was about 850 ms with it and 700 without. The sum matters there, and every byte lowers that equally. It is kept for the usual case, a backlog of a few seconds with a long prompt in it.
- **Longest first and racing gain little alone.** On 20 simulated four-core machines the large loss cost 7.6 s on average with neither, 7.1 with racing, 6.8 with the order, and 5.3 with both. Racing on a peer that was only idler made shared cores slower, 3.6 s against 3.1.
- **A herd of rebuilds filled the network with inputs,** 512 KiB each, and round trips rose to 200 ms. That was the 8.5 s above, together with one survivor that stalled and lost its work.
- **Resending after 20 ms** fired on every stall of a busy guest. The calm's p99 was 110 and 109 ms in two runs, against 57 with TCP's 200 ms. It is now 60 ms. No run isolates its gain.
- **Yielding the core after each job,** switched every 6 s within one run, gave 1.5% more tokens and a p99 of 54 against 61 ms. That is too little for a system call that also favours other programs.
- **Steering prompts off busy machines** made no difference to the calm (216,000 steps a second with it, 221,000 without). It [did harm in a large fleet](cells.md#the-real-thousand-which-the-simulator-did-not-foresee), and went.
- **Steering prompts off a holder with much uncopied state** was meant for a guest that lost 27% of its time to its host: its round trips were always late, so its copies ran at the least rate, and some were 1,800 positions behind. In the simulator, with one machine's cable cut to a seventh, that machine's loss then cost 779 ms against 729 without the rule, on twelve seeds. It was not kept.

## A floor that held itself

A kill cost 600 to 800 ms in three runs of three, and a power loss, which should be worse, half of that. A log of each stage's rate showed why. On a guest that lost only 3 to 5% of its time to its host, rates lay at their floor for 15 s on end, with over a second of work uncopied.

Each copy counted as a sample, and about fifteen travel in one frame. At a high rate an interval has many frames, so a majority means something. At the floor it has one, and if one frame in eight was late, the halvings outweighed the growth. A stage's own exposure did not help, since most samples were of copies that it received, judged by their senders' exposure.

Now copies that arrive together count once, and the end that has more to lose sets the target. On eight real machines, one of them with 8 ms of added jitter, one run of each in turn:

| | Before | After |
| --- | --: | --: |
| Most uncopied work at one stage in 20 calm seconds | 2,690 ms | 400 ms |
| The same on the median machine | 866 ms | 270 ms |
| Worst extra wait when the machine with jitter is killed | 403 ms | 206 ms |
| When another is | 227 ms | 361 ms |

The two changes were not measured apart. The waits that remain are of streams whose long prompt had ended a few tokens before, with half of it copied.

## A queue that fills within an interval

Now and then the simulated drain cost three times the usual. In each of three such seeds, one machine's cable filled its 50 ms of queue within 100 ms of the drain's start. It dropped small frames too, and those waited 200 ms for TCP's timer. The rate reacts only after an interval and a majority, and counting a batch once had made that slower.

Now a round trip that has queued for over 20 ms holds copies back for the excess. The rate stays as it is, and at its floor nothing is held back.

| The simulated drain | Seeds | Mean | Over 240 ms | Worst |
| --- | --: | --: | --: | --: |
| Each copy is a sample | 120 | 96 | 1 | 308 |
| Each batch is | 272 | 108 | 11 | 338 |
| That, and the pause | 240 | 75 | 0 | 204 |

It has not been measured on real machines.

## Machines that have just crashed

For about 25 s after its processes are killed, a guest stalls its whole network for 100 to 400 ms, about every 2 s. Its cores are idle meanwhile, and its processes do not pause. The period fits the kernel's reporting of free pages to the host, which was not confirmed. A machine that returns therefore loses work while it is healthy, and that sets the worst wait of most kills. Probation catches it only while the stalls are under 3 s apart.

## More users

With `WORK=1400` a position takes about 132 µs on these guests. The load then needs 81% of the cores for the model, and the tunnel and the kernel take 22%. One run gave 184,000 steps a second in the calm, with refusals, and tokens waited 40 ms for cores. The goal of 250,000 needs fewer bytes or cheaper packets, not a better order.

## The first moment of a drain

A drain replaced all the standbys that its machine had at once, beside those of its heirs, and the queue was 40 ms long before any rate had heard of it. Each holder's standbys now wait for a part of 0.4 s, and a short stream's heir gets its own in the next round.

| Simulated | Before | After |
| --- | --- | --- |
| The drain's worst extra wait, mean and most | 76 and 128 ms (40 seeds) | 60 and 116 ms (72 seeds) |
| The loss of two machines, mean and most (18 seeds) | 1,335 and 2,167 ms | 1,237 and 1,482 ms |

A lower resting rate changed nothing.
