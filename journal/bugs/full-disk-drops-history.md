# A disk that was full for 3 s lost traces

**How it showed.** A model tester filled a history's disk briefly. `trace` then found none of ten requests, and called an earlier one `interrupted`.

**Cause.** A flush took the queue before it wrote, and dropped what failed. Only a hung disk made records wait.

**Fix.** A record leaves the queue once it is in a file. A failed write is cut back, so that retries leave no empty files and a request's moves stay beside its start. A lookup also reads the queue, and reports an overflow. An exit keeps trying for its 3 s.

Putting the whole batch back would have packed up to 65,536 records five times a second, in vain. A flush now packs 1,024 at a time, and stops at the first failure.

**Tests.** `TestRecordsWaitOutAFailingDisk`, which replaces one that expected the loss, and `TestASearchTellsOfDroppedRecords`.

**Cost.** A full disk now holds the queue's 30 MB, and delays an exit by 3 s.
