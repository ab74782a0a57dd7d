# The cost of a byte

## The problem

With 16 KiB activations and 8 KiB of state, stages moved 0.44 GB for each second of CPU outside the model. Bare TCP with writes of 256 KiB moves 1.5 to 2.2 on the same guests. The aim was 0.6 of that.

## Method

Two replicas of four stages run 64 streams on four cores, with every stream copied and no disk. The bytes are those of the loopback device. The CPU is the stages' own, less the model's share of a profile. Each figure is one run on a busy host, where runs of one build gave 0.44 and 0.51.

## Where it went

| Share of the stages' CPU, before | % |
| --- | --: |
| The model | 30 |
| The kernel's sending; receiving | 18; 8 |
| Wake-ups | 6 |
| Seven copies in memory, of 1.4 to 3.0 each | 14 |
| Checksums | 2 |
| Page faults and the collector | 4 |
| The protocol, and the rest | 18 |

For 33,000 writes with data there were 57,000 with only an acknowledgement, a credit, a grant or a `Secured`.

## What changed

| Writes in 12 s | Before | After | How |
| --- | --: | --: | --- |
| Activations | 24,700 of 216 KB | 14,100 of 400 KB | A prompt's outputs wait for up to 1 MiB or 4 ms, and its window is 2 MiB if there is the memory |
| Credits | 16,700 | 5,600 | In steps of half that window |
| Bare acknowledgements | 18,400 | 8,200 | After 512 KiB |
| `Secured` alone | 13,000 | 2,600 | A gain of under 25 ms of the engine's time waits for another frame |
| Grants | 8,500 | 9,400 | Unchanged |

Together they took stages from 0.51 to 0.57 GB/s a core, in runs made one after the other, where bare TCP gave 1.54 and 1.50. **That is 0.38 of bare TCP, and misses the aim.** The p99 wait was 32 ms before and 34 after, and memory 3.3 and 3.2 GiB. The changes were not timed apart, since each is smaller than the noise.

That run also had pieces of 2 ms of the rate. They were put back to 1 ms, since the simulator then copied more beside rebuilds than its test allows.

A link's window for activations now grows [as that of copies does](copies-at-the-networks-rate.md). It was 1 MiB for each round trip, which is 400 MB/s at 2.6 ms.

## What stands in the way

Neither of these was built. The gains are worked out from the profile.

- **Lent buffers** would save the copies into the link and out of the store, which are 6% of the CPU. A frame would have to be a list of pieces, each of which pins a block of a log until it is acknowledged.
- **Shared memory between stages of one machine** would replace the kernel's 24% with one copy of about 4%. The simplest form is a ring for large frames, whose file goes over the Unix socket in the handshake. Each frame's place in it would go in the socket's own stream, so the order holds, and a full ring falls back to the socket. It needs a bound on the pages that idle rings keep.

With both, stages would reach about 0.57 of bare TCP on one machine. Copies go to another machine by design, so in a real fleet the ring helps only activations.
