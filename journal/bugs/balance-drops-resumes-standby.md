# A move for balance threw a resume's standby away

**Found by** a model tester, who saw that a test's workload had been changed to avoid it.

**How it showed.** A short stream was resumed away from its home. Its stages began whole copies to their home, even where that holder still had their standbys, and had no standby meanwhile. It cost a copy, and no token.

**Cause.** A stage that should go home started its copy at once, and a standby is adopted only by a stage with no spare.

**Fix.** A stage goes home only once it has had its chance to adopt. If that standby is at home, the move then uses it.

**Test.** `TestAResumeThatSeeksOneStageKeepsAllItsStandbys` has its first cost back, beside the other, and a third replica gives the sought stage a standby too. Each standby must be taken over. Only a stage that then moves may be copied whole, and never to that holder: a short stream's move leaves no state behind, so it needs a new standby.

**Cost.** Such a move starts after the resume's first token.
