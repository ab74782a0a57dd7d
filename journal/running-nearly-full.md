# Running nearly full

**The problem.** The room for a zone's loss counted tokens and no prompts. Admission filled 93% of three zones' devices, and at 73% a zone's loss brought 231 to 412 refusals. `room-for-a-loss.md` had rejected time for prompts on paper, since it idles a third of the fleet. Batch work can use that third, so the objection is gone. But it got only a tenth of the devices.

Figures are from the simulator unless they say "real". Real runs are single ones on a busy host, which withheld 2% of the CPU at most.

## The reserve

An engine that batches is always in a call, so its time says nothing. Each holder reports its *use*: the positions of the higher tiers over the last 20 s, at what a position takes in a call with a whole slice. A gateway refuses new requests while the sum at a stage is over what two zones of three could do. An overload now fills 67% of the devices.

| Tried | Result |
| --- | --- |
| The cost of a position from the cost model | It is 11% too high on a device, since the model doubts a low slope. A fleet at 60% would be near refusals. Full calls are now timed directly |
| 10 s, with the prompts that wait added | 8 refusals at 61%, around a zone's loss. The queue counted twice, and chance did the rest |
| Dividing by the stages on a core | Four devices that share a core seemed to have a quarter of their speed. That now goes by the CPU that an engine really takes, also in the figure to scale on |

An overload that begins on an idle fleet uses the reserve for about 25 s.

## Batch work

It got a quarter of a slice's positions, in calls of tokens only. Where the engine's limit sets the slice, more positions cost almost nothing. It now gets the positions that add a quarter of a slice's *time*, in every call of the higher tiers that has room, and none in a call with a rebuild.

| `nearly-full`, with 72 interactive requests a second | Before | After |
| --- | --: | --: |
| The devices' positions that were used | 64% | 88% |
| Batch requests refused before the loss | 745 of 858 | 0 of 460 |
| Median extra wait of an interactive token | 57 ms | 108 ms |
| Worst extra wait when a zone loses power | 668 ms | 681 ms |
| Real: positions a second of batch work | 14,000 | 60,000 |

The median is the price: a token now finds the device in a call. An engine whose positions cost much beside its fixed cost still gives batch work only a fifth of each call.

**A wrong guess.** I sized the workload by 2,048 positions in 50 ms. Real stages carried about 205,000 a second in all, and not 246,000. So 72 a second was 70% of them, and that real run refused 256 requests around the loss. The workload now has 62 and 34 a second. Real: 125,000 interactive and 65,000 batch positions a second, which is about 93% of that; the loss cost 835 ms, and nothing interactive was refused. The simulator's devices are faster, so it shows that workload about 80% full.

## Long prompts

A prompt was charged for all its outputs. With 16 KiB of activation and 1 KiB of state, 100,000 positions counted as 1.7 GB at each stage, and got 400 from a stage of 1 GiB, though the log keeps only its end. Such a stage now reserves 256 MiB of outputs at most. Three quarters are for the binding, which waits if its reader is that far behind, and a quarter for a refill. Outputs that have been sent stay beyond that while memory is free, so a failover is as fast as before. `deep-prefill` ran on real processes with no refusal, through a kill. Its one timed prompt took 23 s, where the devices' calls need about 10; I did not trace that.

My first version gave the refill as much as its binding, and a failover then never found room. Seeds do not reach 256 MiB, so I ran 1,500 with a limit of 20 KiB. All passed.

A stage counts a prompt as waiting from its acceptance, so the last of a deep pipeline looked fullest. Admission now allows for the calls that a prompt takes to get there.

**More patience for long prompts** (in the commit "Admit a prompt whose state fits…", and taken out by "Hold a long prompt to the short ones' limit again…") let them pass the short prompts' limit outside an overload. Two pipelines of 16 at about 80% refused 6 of 90 with it and the change above, and 7 with neither. Their queues really were over 5 s, so it went.

## The load is restored

A log of every call showed that the wrong guess above was itself wrong. A full call takes 54 ms, and checks of the engine take about 4% of the time. With 62 and 34 requests a second, stages computed 199,000 positions a second. That is 81% of 2,048 in 50 ms, and 85% of their calls were full.

With 72 and 38 they compute 215,000, or 87%. They are in a request's call 95% of the time, and 99% of those calls are full, so batch work is what waits. It is 28% of the positions. The workload has that load again. Its zone's loss cost 658 ms, and no interactive request was refused.

The margin is thin: the two zones that are left computed 143,000 positions a second, and 150,000 were asked for. So first tokens slowed, to 2.3 s at the p99, and a longer outage would end in refusals.
