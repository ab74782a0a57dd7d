# An engine that turned slow kept its work, or its rebuild

**Found by** a model tester, in the report "reproduced". A review found that a test had been loosened to allow 9 s.

**How it showed.** When an engine's calls jumped from 15 to 400 ms, streams stayed on it for up to 20 s. When an heir
turned slow late in a rebuild, one kill cost 8.8 s beside an idle replica.

**Cause.** The verdict rested on an average in which each call is clipped to four times its estimate, so it followed a jump
slowly. And an idle peer began the same rebuild only after that verdict, from the start.

**Fix.** Reports also carry the shorter of the last two calls, unclipped, and either figure convicts. An idle peer races
every rebuild of over a second from 0.4 s on, and does so too while the heir is still importing. A rebuild that has lost
its race is handed back at once, even during a call: waiting for that call still cost 5.4 s on real processes.

**Tests.** `TestAnEngineThatTurnsSlowIsLeftWithinAFewCalls`, `TestAStandbyThatTurnsSlowAsItTakesOverIsLeft`, and
`TestARebuildGoesOnWhileItsHolderIsInTrouble`, which demands 5 s again: it waits 4.6 s, and waited 8.5.

**Cost.** A long rebuild is done twice if a peer is idle.
