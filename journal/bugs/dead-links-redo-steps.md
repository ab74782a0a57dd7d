# A stage that reached no other stage lost its results

**Found by** a model tester.

**How it showed.** A healthy stage reached only its gateway for 1.8 s. Its peers ran its undelivered steps again: 1,854 positions in 16 such faults.

**Cause.** `Owner.Strand` gave those outputs up, by design.

**Fix.** The reader subscribes by way of the gateway, which reaches both ends, until one end is replaced. `Strand` is gone, with its flag and its cause. So is the narrower detour that carried only a resume's checksums, since the same subscription now does that. A rule that moved a reader which was blamed with its source went too, once its mutant repeated no step.

**Test.** `TestAStageThatReachesNoOtherDeliversByItsGateway`.

**Cost.** Those activations pass through the gateway, about 8 MB at a time for each reader's process.

**Hazards.** What was sent over the dead link arrives when it heals. An old subscription would then replace the detour, so each is numbered. An old credit would let the source send more than the reader accepts, so a credit counts only on its feed's link. `Rewire` could not be the order: it would have undone a seal whose answer was on its way.

**Tried.** Going round any link that had stalled for 30 ms also went round ones that had only lost packets. It now waits for the verdict that moves the stage.
