# A failed export made a step run twice

**Found by** a model reviewer, from the code.

**How it showed.** An export for a standby panicked while the stream's last output waited out its step delay. The stage lived on, and its heir ran that step again.

**Cause.** Any failed call dropped the binding, with its log. The checker excuses a failed call, and does not know which it was.

**Fix.** After a failed export the binding loses only its state. Its owner hears of the failure as before, and it hands back, so that its log is read to the end.

**Test.** `TestAFailedExportRedoesNoStep`: one or two steps ran twice in three of its six cases.

**Cost.** The heir takes over a round trip later.
