# The figure to scale on fell to 0 while one request kept coming

**Found by** a model tester.

**How it showed.** At zero replicas a client tried one prompt each second. After about 26 tries the figure was 0, so an autoscaler would stop a model that was still loading.

**Cause.** A refused request was remembered for ever, so that its retries would not count as new demand.

**Fix.** It counts again after 20 s, which is before its first count has faded.

**Test.** `TestARequestThatKeepsComingKeepsAskingForAReplica`.

**Cost.** The table takes 1 MiB, not 256 KiB. Different clients that send the same request still count as one, since nothing tells them from retries.
