# Real sizes on separate machines

## The question

Every figure for a large model's bytes comes from one host. There the stages share a memory bus and a disk, and a cable is a shaped link with no cost of its own. So three things are unknown:

1. With 16 KiB activations and 8 KiB of state, does the loss of a machine or of a zone still cost under 1 s, on a network that carries a few Gbit/s and uses the machines' cores for it?
2. Do new copies take that network's rate, and do tokens and heartbeats still go first? A false verdict, or a longer wait while copies are made again, would say no.
3. Where does a stage machine's time go: the model, the network, the disk or waiting?

`bench/fleet/plans/real-sizes.sh` is the smallest fleet that has three zones with three replicas each: 90 cores for three minutes.

## The first run

It was of 4a73ffb1, with `LAYOUT=spread`: 108 streams with prompts of about 3,000, and six with prompts of 60,000. Hosts withheld a median 2 to 20% of a stage machine's CPU, and 40% or more from the worst. No request was refused or failed, but **the promise of 5 s was broken, also with no fault.**

| Event | The last stream's extra wait, ms | Streams over 1 s | Over 5 s | A machine's MB/s sent: 50% / most | Its MB with no copy: 50% / most |
| --- | --: | --: | --: | --: | --: |
| None | **8,369** | 10 | **3** | 139 / 557 | 274 / 1,444 |
| A machine is killed | 2,331 | 3 | 0 | 197 / 547 | 312 / 1,738 |
| Loses power | 886 | 0 | 0 | 148 / 592 | 232 / 1,937 |
| Freezes | 1,717 | | 0 | 139 / 511 | 221 / 1,800 |
| A zone loses power | **11,353** | 12 | **3** | 165 / 372 | 1,683 / 4,193 |
| A machine drains | 1,497 | 4 | 0 | 168 / 487 | 259 / 1,113 |
| Twice the streams | 2,682 | 2 | 0 | 179 / 494 | 302 / 1,928 |

The report gives the freeze 4,179 ms, but those streams' last tokens came 250 ms before the zone's loss.

**Where the time goes.** With no fault, a stage machine's eight cores spent 12% in baton and the model, 15% in the kernel for baton, and 15% on the tunnel and other work. They were idle for 46%. Its engines were in a call 70% of the time. It wrote up to 216 MB/s to its disk, and hardly waited for that. A typical token waited 60 ms beyond its calls. Verdicts on lost machines took 150 to 180 ms, so heartbeats did go first.

**Why the last were last.** They were leaving one machine whose host stalled it, and needed rebuilds. Those ran at 1,000 to 3,000 positions a second. That machine sent a flat 30 MB/s for five seconds, with its cores nearly idle, and two of the waits were 10 s to within 0.25.

That fits one mechanism, though no counter showed it. Two slow samples on any link make a process take its cable for thin, for 10 s. All its bulk data then goes in flights of two frames, which is 32 KiB in a round trip. Their window grew only while they carried under 2.6 MB/s. On one host no reader had stalled for long enough, and with 64-byte activations 30 MB/s is plenty.

| Tried | A link test: 64 MiB after a stall, at 1 ms | Kept |
| --- | --- | --- |
| As it was | 8.3 s | |
| A link that carries 1 MiB in 100 ms is excused, and windows grow until they could show that | Under 1 s | No. They also grew within a shaped cable's burst, and a simulated cable of 2 Mbit/s had false verdicts |
| **A window grows again once its flights have carried 1 MiB and met no queue** | Under 1 s | Yes |

The waits of about 4 s in the zone's loss were double losses: a false verdict on the stalled machine came 0.2 s after it.

The plan has not been run again with that change.
