# The audit passed a record that had ended early

**Found by** a model tester.

**How it showed.** The disk of a gateway's record filled. A later kill cost a stream 9.6 s, and the audit exited 0.

**Cause.** Any early end was taken for a kill.

**Fix.** With a whole list of faults, the audit fails if others accepted a process's frames over 5 s after its record's end. A listed kill within a minute explains that, since a power cut loses what was not synced.

**Test.** `TestOnlyAKillExplainsARecordThatEndsBeforeItsWork`.

**Rejected unbuilt.** Failing every early end with no listed kill. `baton up` ends its stages that way, and an idle process's record ends long before it does.
