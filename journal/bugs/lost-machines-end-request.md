# Five lost machines ended an innocent stream

**Found by** the simulator, in 11 of 40 seeds of `TestLostMachinesConvictNobody`, which only demanded that no 422 came.

**How it showed.** Each machine had one whole replica. A stream's machine was lost, and then four heirs in turn during the rebuild. It ended with 500 beside three healthy replicas.

**Cause.** Strikes are in doubt when processes are lost that no request is suspected of. But all stages of those machines had run the stream, so each loss seemed explained by it.

**Fix.** A strike whose whole machine was lost counts as such a loss, so two give the request eight tries. That ends with the eighth strike, so a request that does end machines is still barred. At first it [was not, while it was retried](retries-end-machines.md).

**Tests.** `TestSevenLostMachinesEndNoRequest`, `TestARequestThatEndsWholeMachinesIsBarredAtLast`, and the old test, which now demands that the stream completes. With seven losses, about 120 of 1,500 runs failed before, and none does now.

**Cost.** A request that takes down whole machines can end eight.

**What is left.** The eighth loss in a row still ends a request. With no limit, one that exhausts a machine's memory would end every replica. A machine with only one stage looks like a process.
