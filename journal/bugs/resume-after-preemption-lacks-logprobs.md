# A resume after a preemption got tokens with no notes

**Found by** a model tester of the core, on real processes.

**How it showed.** A stream with `logprobs` was preempted and came back. Its client resumed from before that, and the resume failed at once. A model's own notes would have been lost with no error.

**Cause.** A victim's chunks have its tokens, and not their notes. The binding that began from them replayed those tokens bare, and so did its standby.

**Fix.** The last stage keeps each such chunk's notes in memory for as long as the chunk has its name. No binding begins from a chunk whose notes it would lack. They count as used once no binding counts them, and are dropped only if nothing else could free enough. Those of batch work make way before a higher tier is preempted.

**Test.** `TestAResumeAfterAPreemptionGetsItsNotes`.

**Cost.** That memory. If a drain moves the chunks, the notes stay behind, and the answer so far is rebuilt.

**Not built.** Having the gateway send them again leaves a time in which a resume finds none. Taking them from the victim's results fails at its standby, and after those results have made way.
