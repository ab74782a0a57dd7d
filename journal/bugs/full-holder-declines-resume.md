# A full stage declined the resume of its own results

**Found by** a model tester.

**How it showed.** A client was cut off, and a new request filled its stages. It resumed 1.5 s later with a cursor that earned no privilege, and 31 steps ran again elsewhere.

**Cause.** The holder asked for room for the whole generation before it looked at what it had.

**Fix.** A resume always gets its results. If there is no room, the binding frees its state, delivers them and hands back, so its heir only rebuilds.

**Test.** `TestAFullHolderGivesAResumeItsResults`.

**Cost.** One handover more for such a resume. Letting it run on there was rejected unbuilt: hanging up and resuming would then pass a full holder's admission.
