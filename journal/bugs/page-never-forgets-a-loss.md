# A quiet cluster's page never forgot a loss

**Found by** reading the code, for a test of the week's retention.

**How it showed.** A process that had been missing for over a week kept the page at Degraded, and its incident stayed.

**Cause.** Old entries were dropped only when something new was merged in.

**Fix.** They are also dropped before each view.

**Tests.** `TestAQuietClusterForgetsALossAfterAWeek`. `TestAnIncidentIsKeptForAWeek` covers a busy cluster.

**Cost.** One more sort of the entries for each view.
