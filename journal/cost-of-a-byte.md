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

## Lent buffers and shared memory

Large frames no longer cross loopback, so bytes are now what stages count as moved. The CPU is read over 5 s with no profiler running, and the model's share comes from the 4 s after that. Four builds ran side by side on five quiet cores each, on two seeds.

| | GB/s a core outside the model | Its own gain | p99 extra wait, ms |
| --- | --- | --: | --- |
| 63a2a25f | 0.48; 0.47 | | 27; 27 |
| With both switched off, and counters built in | 0.44; 0.46 | | 28; 28 |
| Lent buffers | 0.53; 0.57 | 22% | 22; 27 |
| And shared memory | 0.66; 0.67 | 22% | 21; 19 |

Bare TCP gave 1.1 to 1.8 right after those runs, and 1.4 at the median. So stages went from 0.34 of it to 0.48, and **miss the aim of 0.6.** Between machines, where only lending helps, it is 0.39.

With two builds on eight cores each, and the host otherwise idle, 63a2a25f gave 0.68 and 0.71, and 10bb6c4f 0.90 and 0.95. Bare TCP gave 1.69 after both runs of the latter, which makes 0.53 and 0.56. It gave 1.6 and 2.4 after the others, so the ratio is far less certain than the gain.

**Lent buffers.** A frame can end in a slice that the link only borrows until it is acknowledged: a block of a log, or an export's buffer. The pool holds a block back that its log frees meanwhile. The profile had promised 6%. The rest of the gain was not traced. The link's own chunks were cold memory, which each byte no longer passes through.

**Shared memory.** A connection that carries many large frames within a machine gets a ring of 4 MiB, and its socket carries each frame's place.

| Choice | Why |
| --- | --- |
| In the TCP transport, and not only the Unix one | The default gains, and a cut, a delay or a reset of the socket still acts on every frame |
| The reader opens the ring through `/proc` | TCP cannot pass a descriptor. If that fails, the writer never sees the ring opened, and goes on as before |
| One ring for each direction of a connection | A pool for the process would stay warmer. But a frozen reader may still read a place after its connection has closed, so places could never be taken back |
| At most eight for a process, each freed after 2 quiet seconds | 160 stages with 40 links each would otherwise keep gigabytes |
| A mark in the handshake's nonce | Programs that use only `endpoint` still speak with the last release, which would take a place for a frame that is too large |

## What stands in the way

| Share of the stages' CPU outside the model, now | % |
| --- | --: |
| The protocol, the clock and the checks of the engine | 31 |
| Wake-ups, and sending the frames' places | 28 |
| Into the ring, and out of it into inputs and the store | 17 |
| Exports and imports, with one copy before each import | 11 |
| Checksums | 6 |

Most of what is left is paid for each event, and not for each byte: a stage has one for every 50 KB. This model's calls have no fixed cost, so a prompt gets 15 positions at a time, and each such call costs a frame, two turns and a look at the network. Longer calls would hold tokens up. Importing and saving in place would save about 3%.

**Faster new pages were tried again.** A GiB cost 0.85 s by touching it, and 0.55 to 0.7 s with `MADV_POPULATE_WRITE`, which however cost 0.25 s on pages that were already there. Huge pages cost 0.08 s where the host had just backed them, and 3.3 s where it had not. Neither was kept.
