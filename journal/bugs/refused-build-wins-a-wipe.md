# After a wipe, a refused build stopped every stage that had been serving

**Found by** a model developer, from reading.

**How it showed.** A model has no `Settings`, and a supervisor keeps starting another build, which is refused. It is the first to claim after a wipe. Each old stage then finds it there, and stops.

**Cause.** The rule was that whoever claims later gives way, and a wipe erases who was first.

**Fix.** A new stage looks once more 4 s after its first claim, and leaves if another build is there. A stage that returns in a new incarnation looks only after 8 s. Gateways keep the two apart meanwhile.

**Tests.** `TestARefusedBuildGainsNothingFromAWipe`, `TestAStageThatWakesAfterAWipeBesideOtherWeightsStops`.

**Cost.** One more listing at the start of such a stage. In this case streams wait 4 s longer.

**Not chosen.** If the old stage drained the new one, a stage that had been frozen through a planned change would drain the whole new cluster. A head start in the directory would slow every first start, and still be a race.
