# A resume that raced a move ran steps again

**Found by** the simulator, as seeds 1033806 and 2010975, and by a model tester, whose resume redid 280 steps while another request's call was slow.

**How it showed.** Nothing had died, paused or failed.

1. The older stream was in the middle of a handover. The resume took the binding that had handed back, the older stream went on with the heir, and both computed the rest of the answer.
2. The cursor led to a holder that was stuck or blamed. The resume got an heir at once, which began from nothing as soon as that holder had declined.

**Cause.** A search only looked. What it had found could move on before the resume's orders came, and a stream went on if it lost only a spare to a resume (1). An heir that took over ended the search (2).

**Fix.** A holder that is asked takes what it has from the older stream, and refuses that stream's later bindings, spares too. A stream ends if any of its bindings is taken. A stage whose holder declines drops its spare, and so is sought first.

**Tests.** `TestAResumeDuringAHandoverRedoesNoStep`, which tries every half millisecond, and `TestAResumeSeeksItsStateBeforeAnHeirTakesOver`.

**Cost.** The older stream is cut a round trip sooner.

**What did not work.** Taking the bindings alone. If the older gateway heard first that its spare had gone, it started another heir on a third peer.
