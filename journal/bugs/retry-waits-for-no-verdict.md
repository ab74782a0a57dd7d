# The retry of a bad prompt waited 30 s for a verdict that never came

**Found by** the simulator, at seeds 110017089 and 110103981.

**How it showed.** A prompt that makes the model fail ended as `stalled` after 30 s, and not with its own error at once.

**Cause.** Its first try had used up four strikes, but one was a holder that was only silent, so no verdict was given. The client then hung up and retried. The retry waits while the tries are used up, and only a generation with a route was ever judged.

**Fix.** A generation with no route is judged too, once its strikes are certain.

**Test.** The two seeds, in `TestSeedsThatOnceFailed`. There is no script.

**Cost.** None was measured.

**Wrong guesses.** I twice judged only a generation's own strikes, first by who had met them and then by its completion's tag. A retry has neither.
