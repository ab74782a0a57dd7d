# A full disk kept a gateway from starting

**Found by** a model tester.

**How it showed.** With its `--history` disk full, a gateway on a new host exited at its start.

**Cause.** It could not make the file whose lock proves its exit, and took that as fatal. On a disk that hung, it waited for the file.

**Fix.** It takes the lock in the background, and warns if that fails. A missing proof only keeps names reserved. Nothing else was tried.

**Test.** `TestAJurorServesThoughItsFolderIsOfNoUse`.

**Cost.** None.
