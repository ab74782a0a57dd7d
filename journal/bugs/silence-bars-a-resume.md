# Silent stages ended a resume as a failure of the model

**Found by** the simulator, as seeds 1013705, 1024997 and 2035349. Their networks reset connections all the time, and no process ended.

**How it showed.** A resume got 500, "the model failed wherever this request was tried".

**Cause.** A holder whose connection has broken is a strike until it answers again. A running stream that has had all its tries waits until those holders are gone or back. But if its client hung up meanwhile, the same strikes barred the request at once.

**Fix.** While the bar rests on holders that are only silent, a request gets 429, and one that has been accepted waits. The gateway polls those holders.

**Test.** `TestSilentHoldersEndNoResume`.

**Cost.** Where exits cannot be proven, the retry of a bad request gets 429 and not 500 until the lease of its last victim has ended.
