# `modeltest` passed an engine that a fleet then shut out

**Found by** a model tester, with real processes.

**How it showed.** An exact engine's exports had padding with leftovers from a staging buffer. `modeltest` passed it. Within 20 s of traffic, all three sound machines were shut out.

**Cause.** A fleet's checks compare exported state. `modeltest` compared only outputs and notes, and the manual's rules did not ask for equal exports.

**Fix.** `modeltest` demands what a fleet does. It makes the same calls three times, on both engines and after different other work, and compares the exports. The manual has the rule.

**Test.** `TestAnExactModelsExportsMayHaveNoLeftovers`.

**Options.** Neither was built. Leaving exports out of the fleet's checks would miss a machine that damages only its copies. Comparing them across all of `modeltest`'s schedules would fail engines that a fleet accepts, since its checks always make the same calls.
