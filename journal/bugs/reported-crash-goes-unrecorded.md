# A reported crash was forgotten if the client left first

**Found by** a model reviewer, who traced seed 32027481 of the simulator.

**How it showed.** A request that crashed an export ended more processes than its limit.

**Cause.** A crash was recorded only when its holder was given up. The client had resumed elsewhere by then, so nothing was held against the request.

**Fix.** Evidence is recorded when it is heard.

**Test.** `TestAReportedCrashIsRecordedAtOnce`.
