# An old round trip kept a gateway from becoming a guest

**Found by** `TestAGatewayBecomesAGuestOnceTheFleetHasCaughtUp`, when a change shifted its seeds. It had failed in 2 of 40 seeds before.

**How it showed.** With no directory, an idle gateway lost its lease in a shortage of CPU. It stayed down after the shortage.

**Cause.** It waits while some link's latest round trip was slow. No new one is timed on a link where it says nothing.

**Fix.** A round trip counts for one lease.

**Test.** The same one, with more seeds.

**Cost.** None seen.

**Wrong guess.** An idle gateway sleeps too long to time round trips. Keeping it awake changed nothing.
