# A conviction repeats steps at sound stages

Open, as `conviction-redoes-later-stages` and `conviction-redoes-preempted-prompt`. **Found by** a model reviewer, as the rest of [an earlier bug](conviction-redoes-earlier-stages.md).

**How it shows.** A prompt has used a machine that is then shut out. The next stage ran 970 steps again, though the fault had spared its inputs. If the prompt was being preempted, or waited to return, the first stage ran about 420 again.

**Cause.** Later stages are given up before anyone knows whether their inputs were wrong. A preemption needs state that has passed every stage, so there the stream starts again at all of them.

**Tests.** `TestKnownAConvictionRepeatsStepsAtLaterStages` and `TestKnownAConvictionRepeatsEarlierStepsOfAPreemptedPrompt`.

**Tried.** Treating a stream that is being preempted like any other cut the 420 steps to 72, and did nothing for one that waited to return. It was taken out, since the rest was not traced.

**Not tried.** Rebuilding the convicted stage alone, and giving the later ones up only if its checksums differ.
