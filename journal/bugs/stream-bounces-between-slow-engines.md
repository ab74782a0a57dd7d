# A stream went back and forth between two slow engines

**Found by** the simulator (`TestAnEngineFarSlowerThanItsPeersIsLeftBesideAnother`).

**How it showed.** Beside a quick peer, a stream moved fourteen times between two slow holders, and waited 3.7 s. The same test on a027db7 has a wait of 4.1 s in one seed of 24.

**Cause.** An heir was chosen by its waiting work alone, and a slow engine that everybody has left has none.

**Fix.** An heir's score includes the fixed cost of its calls.

**Test.** That test, whose seed 2 showed it.

**Cost.** None measured.
