# A resume that asked for no cursors left nothing for the next

**Found by** the simulator, as seed 4051278.

**How it showed.** A client resumed without asking for more cursors, hung up, and resumed from the first cursor again. Every step ran again.

**Cause.** Stages kept an ended stream's results only if it was `Resumable`. The first resume had taken the state over, and was not.

**Fix.** They also keep those of a request that came with a cursor.

**Test.** `TestACursorOutlastsAResumeThatAskedForNoMore`.

**Cost.** Such a request holds memory, and a drain, for 5 s as a resumable one does.
