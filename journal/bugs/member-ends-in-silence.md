# A member whose disk filled at once ended with no word of why

**Found by** a model tester.

**How it showed.** The disk filled to the last byte between two of the member's looks at it. etcd ended the process, and the log's last line said that it served.

**Cause.** The member flushed its own queue of log lines, but only into that of standard error.

**Fix.** It flushes both. The process still ends, and a restart keeps all names.

**Test.** `TestLastWordsReachStandardError`.

**Cost.** None.
