# Streams that preempted each other waited for all their rebuilds

**Found by** a model tester, on real processes with no fault.

**How it showed.** Twelve answers outgrew a stage together, and waited 18 to 55 s for a token.

**Cause.** A victim was saved only if its own rebuild would take a second. But a stream in line waits for the rebuild of each one before it. In the simulator's trace, each turn rebuilt 350 positions to gain 14 tokens.

**Fix.** The second now stands for the rebuilds of all of a stage's other streams together. A victim is still rebuilt if that is about as quick as the disk.

**Test.** `TestManyStreamsThatPreemptEachOtherWaitUnderFiveSeconds`. In the case, the longest wait fell from 17.0 s to 1.8 s, and the tokens in 100 s rose from 20,870 to 49,906.

**Cost.** More writes to the store while memory is short. With no disk, the rebuilds still add up, which is part of `preempted-stream-waits`.
