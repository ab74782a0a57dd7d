# A large gateway refused log-probabilities as if it were small

**Found by** a model developer, when the case of [the flood of notes](notes-flood-heirs-link.md) no longer set up.

**How it showed.** Of 500 whole answers of 12,000 tokens with 20 log-probabilities, 78 fit, on a machine of 125 GiB. 95bd87c2 took them all.

**Cause.** [Their reserve](logprobs-burst-exhausts-gateway.md) came from a fixed 512 MiB. The first guess was that it overstates their need. It does not: each token is kept as a note by the stream and by an inexact model's generation, and again as a score, which is 568 bytes, or 3.4 GB in all.

**Fix.** The pool is an eighth of the container's or machine's memory, and at least 512 MiB.

**Test.** `TestAGatewayWithMoreMemoryTakesMoreLogprobs`, and that case.

**Cost.** A gateway with no memory limit of its own takes its machine to be free for that.

**Not built.** Keeping each note once would still need 1.1 GB.
