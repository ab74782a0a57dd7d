# A prompt outran its standby, and its stream started exposed

**Found by** a model developer, with the simulator's runs of long histories.

**How it showed.** With large states or long calls, a prompt was computed ten times as fast as it was copied. A first token waited 15 s for the copy and then went ahead, and a kill cost 12 s.

**Cause.** A copy got one small piece between two calls, and nothing held the prompt back. A longer hold would have broken the promise of progress within 30 s.

**Fix.** A prompt that is a second ahead of a copy that is under way waits for it, up to a second for each slice. Pieces grow with the engine's calls while much is exposed. A hold keeps back 16 positions and lets one go every 15 s while the copy advances, so progress is real.

**Tests.** `TestAPromptDoesNotOutrunItsStandby` and `TestAFirstTokenWaitsForAsLongAsItsStandbyAdvances`.

**Cost.** Such a prompt goes at its copy's pace. A first token on a stored prompt can wait four minutes.

**What failed.** Waiting for a copy that had stopped made one prompt crawl for ten minutes, which is how [the silent reader](silent-reader-stops-standby.md) showed. Pacing from the owner was not tried: it would slow deep pipelines.
