# Bounding what HTTP clients can hold

**Problem.** A limit on one body bounds nothing: 1,000 unfinished bodies of 4 MiB are 4 GiB.

**Options.** Reserving each body's `Content-Length` is simplest, but 32 idle connections would then take a 128 MiB budget without sending a byte. So memory is charged as bytes arrive, and the first 16 KiB of each body is free, which lets ordinary requests through a flood. Parsing needs several times a body's size, so only two large bodies are parsed at once. `netutil.LimitListener` leaves excess connections waiting in the backlog, where a client sees a hang, so the listener answers 429 itself.

**Tried** on 2027-01-05, in turn on one gateway with a 2 GiB data limit and 20,000 descriptors, on a busy shared machine. A valid request, sent during each flood, got 200.

| Flood | Answers, with the slowest | Peak memory so far |
| --- | --- | --: |
| 2,000 bodies that declare 100 MiB | All 413, 66 ms | 58 MiB |
| 1,000 bodies of 4 MiB, one byte short | 968 × 429, 1.1 s; 32 × 408, 6.1 s | 337 MiB |
| 1,000 prompts of 4 MiB | 967 × 429, 0.6 s; 33 × 400, 1.3 s | 508 MiB |
| 300 bodies with 1.4 million stop strings | 268 × 429, 0.1 s; 32 × 400, 4.8 s | 554 MiB |
| 300 bodies with 380,000 fields | 264 × 429, 0.1 s; 36 × 400, 8.3 s | 554 MiB |
| 27,000 unfinished headers of 15 kB | 11,679 × 429, 18 ms; the rest closed at 5 s | 848 MiB |

**Left open.** The limits are per gateway, not per key or address. During such a flood, other clients' bodies over 16 KiB are refused or wait in the same line, for up to the 8 s above.
