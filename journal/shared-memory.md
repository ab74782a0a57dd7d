# Shared memory for engines in other processes

## The problem

A Python engine that only copies took 2 to 5 ms for a call of 128 × 16 KiB. Two C processes do the same through shared memory in 0.22 ms on a quiet host, and in 0.25 to 0.29 ms on the busy one used here. The rest went into the socket and into fresh buffers, and the engine computed nothing meanwhile.

## The design

The engine attaches a file's descriptor to a reply, and baton maps it. [The protocol](../docs/engine-protocol.md#shared-memory) has the details.

- **The offer changes no byte on the socket.** A new field in the spec is refused by 4184008. A new field in the greeting, or a new request, may end an old engine. A descriptor is dropped unseen by a plain read, so there is no negotiation.
- **Only opaque bytes are shared.** baton copies them out once. Counts, notes and indexes stay on the socket, so an engine cannot change a length after it was checked.
- **A fault is an error.** An engine can shrink the file. Seals would prevent that, but macOS has none, so both systems use `debug.SetPanicOnFault`.
- **A kept view withdraws the offer.** The old docs forbid keeping inputs and outputs, though it worked, and they allow keeping the data of an import. After each call, `baton_engine` looks at the mapping's reference count, and offers an empty file while any view lives. A worker that was forked while a view lived counts as holding it for ever.
- **Outputs start as zeros,** as they did. Otherwise padding that an engine skips would hold another request's bytes, and a rebuild would differ.

It adds about 430 lines of program and deletes about 50. The socket's path has to stay, for small calls and for other engines.

## What each change gave

These are microseconds, each the median of five runs' medians, on four cores of a host with a load average near 45. Runs of one build differ by a third or more. The rows marked * come from a second set of runs.

| | 1 × 64 B | 128 × 64 B | 32 × 16 KiB | 128 × 16 KiB | 1,024 × 16 KiB | Export of 10 MiB | Import of 10 MiB |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 57 | 174 | 930 | 2,066 | 36,000 | 6,280 | 19,800 |
| New program, old package | 44 | 157 | 907 | 2,476 | 47,300 | 7,620 | 21,700 |
| Shared, with inputs and imports copied out | 54 | 172 | 197 | 552 | 10,100 | 3,890 | 23,700 |
| Inputs lent in place (26663a46) | 54 | 170 | 175 | 448 | 6,810 | 3,820 | 20,000 |
| Imports lent too | 48 | 175 | 183 | 422 | 7,140 | 2,240 | 1,690 |
| Not kept: outputs not zeroed | 50 | 170 | 182 | 369 | 6,450 | 2,910 | |
| Not kept: small calls shared too | 50 | 145 | 186 | 415 | 7,030 | 2,480 | |
| Before* | 54 | 179 | 863 | 2,075 | 42,400 | 7,310 | 21,300 |
| After* | 51 | 165 | 172 | 403 | 5,870 | 2,100 | 1,970 |

The five last runs of 128 × 16 KiB took 386 to 518. What is left over the C program is mostly Python's time for each step. With both processes on one core, where wake-ups add less noise, 1 × 64 B took 19.5 before and 19.9 after, and 128 × 64 B took 72.8 and 73.8. Both are within the spread of seven runs.

Sharing small calls costs no time. They stay on the socket so that pages are freed while only small calls come, and so that an engine that keeps its last batch does not remap the file for every second one.

## Whole clusters

Each run is 20 or 30 s of `baton bench` on one replica, with the new program and either package. The device is a Python engine with 16 KiB activations that sleeps for 20 ms a call.

| | Socket | Shared |
| --- | --- | --- |
| Device, prompts of 2,000 tokens: requests done | 85, 94 | 244, 214 |
| Device, 384 streams: tokens a second | 3,289 to 3,560 | 3,699 to 3,850 |
| `python/example.py`: tokens a second | 1,366, 1,732 | 1,737, 1,516 |
| SmolLM2-135M on the CPU: tokens a second | 50, 49 | 52, 49 |

The last two spend their time computing, and gain nothing.

## Preparing the next call while one runs

A timer in the stage's worker measured the gap between two calls while work was waiting, at the stage where it was longest.

| | Share of the time | Preparing, ms | Taking the outputs | Sending and receiving |
| --- | --: | --: | --: | --: |
| SmolLM2-135M | 1% or less | | | |
| `python/example.py` | 3% | | | |
| Device, decoding | 6 to 9% | 0.2 | 0.6 | 1.4 |
| Device, prefill | 20 to 24% | 1.5 to 1.9 | 2.2 to 2.8 | 2.9 to 3.5 |

So the gap is real for a fast device, but preparing is a quarter of it at most. The largest part can be moved with two lines: start the next call first, and send the outputs from another goroutine. That cut the gap to 5 to 6% and 12 to 14%, and gained nothing. Decoding fell from 3,699 to 3,850 tokens a second to 3,586 to 3,700. Prefill went from 227, 232 and 244 requests to 207, 214 and 249. Calls that start sooner are smaller (730 positions against 860), and this device takes as long for a small one. It was not kept.

Two jobs in flight were not built. They would hide the other two parts, but choose each batch earlier still, and a job's permits are checked when it is made. Cheaper copies and checksums would shorten the gap without that.

## Wrong guesses

- Copying an import seemed nearly free. At 10 MiB it cost all of the gain, probably since glibc returned the pages after each call.
- The new package was at first twice as slow as the old with the old program, at 128 × 16 KiB alone, though it made no more copies. With malloc's thresholds fixed, they were equal. Dropping each reply before reading the next request ended that, and halved the times at 32 and 1,024 steps.

Nothing was run on macOS. Its temporary file is tested on Linux.
