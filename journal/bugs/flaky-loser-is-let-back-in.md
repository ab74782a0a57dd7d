# A machine that had lost was let in when its peer died

**Found by** a model tester, with real processes.

**How it showed.** A machine that miscomputed at random was kept out beside a sound one. The sound stage was killed, and 20 of 20 requests then completed with wrong tokens.

**Cause.** An engine that cannot repeat its first answer casts no ballot. With no ballots at all, everyone counted as agreeing.

**Fix.** The winning answer [outlasts its voters](two-losers-outvote-three.md), and one that lacks it loses. A stage with no first answer is admitted only where none has ever had one.

**Test.** `TestNoKillOrRestartOverturnsARuling`, with "no first answer".

**Cost.** Requests are refused until a sound stage starts.

**Options.** Admitting only the unjudged was not enough, since a restart makes the loser unjudged. Shutting out every engine that does not repeat itself would stop fleets that serve rightly today, whose exports have unread padding.
