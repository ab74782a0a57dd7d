# A stage that was first probed in an outage was never ready

**Found by** a model tester. It was a known issue.

**How it showed.** `/readyz` failed until the directory returned, though the stage served.

**Cause.** A stage asks gateways whether they can use it, and found them only in the directory.

**Fix.** With no directory and no verdict yet, it asks the gateways that it has links with. [Two shorter fixes](../guests.md) had lost by argument.

**Test.** `TestAStageThatServesIsReadyThoughFirstAskedInAnOutage`.

**Cost.** The first verdict still waits 2 s for the directory.
