# Overload costs only the excess

## A gateway with one core

`short-requests` offers a gateway with one core 3,000 requests a second, which it just carries, and then 8,000. It should go on serving about 3,000. The figures below are single runs on a busy host, shortened to 14 s, and give the second phase's steps as a share of the first's.

| Version, each on top of the last | Share | What a refusal cost |
| --- | --: | --: |
| Before | 39% | 115 µs |
| Refuse before net/http | 53; 66% | 42 µs |
| Steer the intake by how long input waits | 91% | |

**A refusal cost a third of a request,** though its body was never parsed. In a profile, most of that was net/http: its header maps, its context, its background reader and its deadlines. A connection now refuses a request itself, if that has come whole in one read from a key that it has served before. What is left is mostly the kernel's, for one read and one write.

**The intake swung.** A log of each period showed why. A wait of 53 to 71 ms, against a limit of 50, halved it four times running. It then grew by a sixteenth each period, for 2.5 s, on a mostly idle core. It also kept growing while a line was forming. Now it falls with the size of the wait, holds while the wait is near the limit, and grows by a quarter when there is none. A line of new requests counts sooner once some are being refused.

Gentler halving alone had been tried before, and had not helped.
