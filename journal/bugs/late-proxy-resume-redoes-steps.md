# The proxy resumed after the results had gone

**Found by** a model tester.

**How it showed.** A load balancer between the proxy and its gateway was down for 8 s. No node had a fault, and 24 streams ran 24 to 27 steps again.

**Cause.** Stages kept the results of a cut or completed stream for 5 s. The proxy tries for 30 s.

**Fix.** A result outlives its binding for as long as the product itself may resume: `wire.ResultsTime`, 37 s, whatever ended the binding.

**Tests.** `TestALateResumeRedoesNoStep`, and `TestTheResultsOfManyHangUpsMakeWayWithinTenSeconds` for the bound.

**Cost.** Each resumable stream takes 2 KB and about 12 bytes a position at each stage for 37 s, not 5. The simulator's limit for freeing results rose to match. Its limit for state did not.

**The bound, and what was tried.** A hang-up must hold no memory that other work needs after 10 s.

- Counting all results against admission for 37 s was rejected unbuilt: a flood of hang-ups would refuse all work for that long.
- Reserving a sixteenth of the memory for results older than 5 s was built. A fleet that is bound by memory then refused requests at 80% of its load, and a resumed prompt that needed all of a stage's memory stalled.
- Now admission ignores results older than 5 s. They go last when a binding lacks memory, the oldest first. A sixty-fourth of the memory goes only to a generation that runs alone, so ordinary preemption costs no result.

Two seeds then showed state that outstayed its 10 s: 9540, and 1069 of `tiers`. A binding that was in a stuck export or import used to be dropped whole when its results expired. Its save now ends after 5 s by itself, and a replaced one's state goes when the transfer returns. Doing that for every binding also freed a preempted one's memory sooner, and seed 2 of the overfilled fleets then waited 5.2 s, not 4.9. Why was not traced.

That dropped results at a stage that was out of memory, so they [now go to the store](full-stage-drops-results.md).
