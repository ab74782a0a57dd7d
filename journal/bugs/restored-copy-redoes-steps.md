# Members that started from copies made steps run twice

**Found by** a model tester.

**How it showed.** The members' folders were copied, the stages were restarted, and later all members started from the copies. Gateways took the work from healthy stages, and 8 to 24 steps ran twice.

**Cause.** Only a holder's renewal ended an incarnation that had gone back. A watch that came first passed each dead predecessor on as the name's new holder.

**Fix.** A watch applies no listing of a new era before it has compared that era with what it has seen, as [every client now does](snapshot-gives-name-back.md). So it reports the holders as forgotten, and they keep their work.

**Test.** `TestAWatchShowsNoHolderOfAnOldCopy`.

**Cost.** One more read when a watch starts, and when the members resume.

**What lost, by argument.** A new incarnation whenever most folders are copies misses snapshots.
