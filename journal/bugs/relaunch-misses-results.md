# A stream that started again did not look for its results

**Found by** reading, and then shown in the simulator.

**How it showed.** A gateway was frozen for 9 s, and the drain of one of its stream's holders timed out meanwhile. That holder left the results with a peer. The gateway woke as a new instance, put the stream on another peer, and 25 steps ran again.

**Cause.** Only a client's resume searched. A gateway's own relaunch went to the holders that it remembered, or else anywhere.

**Fix.** It seeks as a resume does. The gateway knows where the stream ran, so it asks the other holders only if one lacks the binding. A stream that is no resume takes no rank, and gives way to any resume.

**Test.** `TestAStreamThatStartsAgainFindsItsResults`.

**Cost.** None if the holders are unchanged. Otherwise the search waits for each holder's answer or verdict.
