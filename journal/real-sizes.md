# Calls, windows and copies at a real model's sizes

With 16 KiB of activation for each position, constants that suited small messages left a device mostly idle. Figures are from real
processes on loopback, unless they say "simulated". "Quiet" means 32 cores that ran nothing else. The rest had four cores of a busy host.

## A long prompt's first token

`bench/first-token.sh` sends 32,768 positions through four stages whose calls take 100 ms and 2,048 positions. The fake model adds
about 25 ms to a full call, so a perfect pipeline needs 19 such calls, or 2.35 s. An 8 MiB window and a 16 MiB call left about 300
positions in each, and even 8,192 positions took 4.0 s.

| Each adds to the one above | Seconds | A new cluster's first prompt |
| --- | --: | --: |
| Calls of up to a sixteenth of the memory, and a window of two calls | 3.2 to 3.5 | 4.7 |
| Credit after every call, and a wait for a call's inputs | 2.9 to 3.0 | 3.8 |
| Outputs are copied and summed a block at a time | 2.8 | 3.7 |
| The result, quiet | 2.84 to 2.88 | 3.7 |
| The same with 8 KiB of state | 3.13 to 3.24 | 5.3 |

That is 1.21 times the limit. A first prompt also pays for calls that grow from 4 positions, and for fresh pages.

- **Inputs need no memory of their own.** A prompt claims its state and its outputs when it starts, and each input is freed when its
  output is made. So the window is the unused part of that claim. Only where inputs are larger, as at the last stage, do bindings
  share a quarter of the free memory. One pool of credit for the stage was not built: credit cannot be taken back from a prompt that
  waits at an earlier stage.
- **Credit came in steps of half the window,** so every second call was half empty.
- **A stage began a call with the first 16 inputs that arrived,** and the other 2,032 then waited 100 ms. A lone prompt now waits for
  up to half a call. Tokens never wait for that.
- **A first call sized by the warm-up** (in 5a56780) was part of the second and third rows. It saves two calls once in a process's
  life, and was removed.
- **Inputs arrive and are summed during the call before.** Gathering them and storing the outputs still take about 12 ms between two
  calls. Doing that beside the engine too would gain at most 8%, and was not built.

## Copies between long calls

An export gets the engine only between two calls, and it was one message of 64 KiB. A standby behind 100 ms calls so got 80 positions a
second. An export now has what the rate allows in four calls, and goes out in pieces of 64 KiB while the next calls run. Imports and a
standby's credit grow likewise. Simulated, 2 s after a first token the standby has 1,797 of 2,048 positions, against 266.

| Tried | Result | Kept |
| --- | --- | --- |
| Pieces and windows that grow with the rate, up to four times (89e449c) | 0.371 GB for each second of stages' CPU, against 0.377. Simulated, the loss of two machines cost 1,961 ms, against 1,215 | No |
| Copies go in a link's flights, as activations do (the same commit) | Simulated false failovers at 2, 4 and 10 Mbit/s fell from 56, 21 and 1 to 1, 0 and 0. But on a path of 40 ms with jitter, one prompt's copy was not done in a minute | No |
| Flights only on a cable that is known to be thin (102fce4) | 65, 9 and 1 | No |
| A window that starts at 16 KiB and halves while the network queues | 47, 4 and 2 | No |
| One of 8 KiB, whose halving also warns the gateways | 32, 0 and 0. Such a warning slows the finding of a freeze, and any busy network could raise it | No |

So `thin-cable-redoes-steps` stays. Flights are the best lead, once jitter cannot pass for a thin cable.

## The cost of a byte

With 8 KiB activations, 8 KiB of state and every stream copied, stages move 0.55 GB for each second of CPU outside the model. The aim
was 1.75, and nothing here raised it. The kernel's sending, receiving and polling alone are 27% of the stages' CPU, which is 1.4 GB/s. The
copies in user space are 2 to 4% each: into the link, into a chunk, out of it, into the log, and the engine's export and import. So
removing them all would not meet the aim with TCP.

Pieces and windows four times as large, paced in steps of 2 ms, were tried again with the larger exports. In the one undisturbed pair, on a
third of `real-bytes`, a step took 6.68 ms of CPU against 6.81. A profile there gave the model 17 to 22%, sending 12 to 14%, the store's writes 13%,
Go's scheduler 8 to 13%, and exports and imports 6%. No one part is large enough to close the gap.

Direct I/O for the store was measured with `dd`, in writes of one chunk. It took 0.35 s of CPU for 811 MB, against 0.37 s. It wrote
0.69 GB/s against 2.2, and read 0.87 against 7.1. A failover waits for those reads, so it was not built.

Fresh pages were 45% of the stages' CPU in one run of `real-bytes`. A GiB of small pages cost 0.6 s. Huge pages cost 2.6 s the first
time and 0.06 s the second, probably as the host first had to back them. They were left out for that.

## The store's write-back

Once saves and copies kept up, every stream of `real-bytes` waited 1.1 to 2.6 s from about 40 s on, in three quiet runs. The likely cause
is that the kernel gathers the store's writes for 30 s and then writes them at once, on the disk that the directory syncs to. The store now
starts writing back after every 8 MiB, and the pages stay in the cache. In one run, the p99 wait of the last 20 s was then 317 to 361 ms. One
wait of 2.0 s remained, and the logs show that the directory was still held up. In `peak`, unwritten pages fell from 4.2 GB to 0.7.
The price is that a short-lived chunk now reaches the disk, and that the store can take no more than the disk writes.

## `real-bytes` misses its goals

These are single quiet runs on two seeds, in ms. Larger calls make running streams wait, so one row gives prompts half of a call's fixed cost in place of all.

| | First token, p50 | p99 | Extra wait, p50 | p99 | Kill | Freeze | Move |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Goal | | 1,500 | | 300 | 450 | 600 | 400 |
| Before | 1,791 | 13,193 | 136 | 526 | 877 | 1,232 | 319 |
| Calls, windows and exports | 683 | 2,777 | 37 | 1,205 | 390 | 712 | 2,593 |
| And half the slice | 692 | 2,194 | 46 | 1,230 | 375 | 459 | 2,191 |
| And write-back | 833 | 2,923 | 68 | 336 | 426 | 611 | 1,983 |
| Half the slice, with no disk and no cached prefixes | 712 | 1,824 | 48 | 331 | 355 | 443 | 348 |
| Simulated, with the full slice | 473 | 939 | 98 | 201 | 392 | 456 | 236 |

Before the disk stalled, the p99 wait of each 10 s was 320 to 418 ms with the full slice, and 278 to 307 with half. The full slice stays,
since half would cost a busy device a third of its prompts on paper, and neither meets the goals. The full slice with write-back was not run.
The run with no disk refused 10 requests. The simulator charges nothing for fresh pages or a shared disk. `GOGC=100`, to keep pages, gained nothing.

## A long stream's second copy

Simulated on two new seeds of `long-context`, it copies 49 and 80% more positions, or about 23 MB/s for the whole fleet. Steps a second,
waits and first tokens differ by no more than between seeds. It turns a rebuild of 7 s into a failover, so it stays.

## `peak`'s memory

A stage could gather 12 MiB of garbage however small its heap, which is up to 1.9 GiB for 160 stages. It may now gather 6, or a tenth of
its heap. One pair of runs on a disturbed host took 20.1 GiB against the release's 21.1, 468 µs a step against 497, and had a worst wait of
503 ms against 526. Quiet runs take about 14.5 GiB. The difference is probably standbys that are loaded once engines seem slow, so this pair
does not show that the goal of 14 is met.

## TLS

Package `tls` read with ordinary system calls, which wake the runtime's monitor thread, and wrote each record by itself. Its socket now
reads by raw calls, reads ahead while there is a backlog, and writes a send's records together. Whole records are encrypted with no copy first.

| 20 stages and 600 streams, two runs | Plain, seconds of stages' CPU | With TLS | Added |
| --- | --: | --: | --: |
| Before | 7.04; 7.67 | 10.42; 12.07 | 48%; 57% |
| After | 6.93; 6.45 | 7.03; 7.02 | 1%; 9% |
