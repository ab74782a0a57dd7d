# A move with no fault ran calls twice

**How it showed.** A model tester moved a service during 1,000 calls with replies of 256 KiB. Up to 221 failed with `ErrUnknown`, and ran again when they were sent again.

**Cause.** Releasing the name fences the replies on their way. The ledger handed on only its last 64 MiB, whether or not callers had the rest. The next holder's own replies could also push one out before its caller came back.

**Fix.** A reply is kept until its caller has it. The link's credit tells which messages were received (`Link.Received`). The others are debts, which go from holder to holder. A debt ends when the client sends a receipt for the old link, or loses its name. A client sends receipts only for links that the welcome lists, so older clients and holders work with newer ones.

**Tests.** `TestAReplyIsKeptUntilItsCallerHasIt`, and `TestEveryDebtEnds` against leaks.

**Cost.** A handover grows by what is owed: for each caller's link, up to 1,024 waiting replies and 4 MiB. A link returns credit with each message, and once when it falls idle.

**Options that were thought through, and not built.**

- Have `Move` wait until callers have read their replies. One caller that is cut off but keeps its lease would stop the whole service.
- Have each reply wait for its credit. An older client gives credit only for each MiB, so 1,024 small replies would block its link for good.
