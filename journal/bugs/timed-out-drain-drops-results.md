# A drain that timed out left with the results that a resume needed

**Found by** a model tester, as a lead, and confirmed in the simulator.

**How it showed.** A stream was cut, or completed unheard, and its stage's drain timed out. The stage left at once, and a resume 3 s later ran all of that stage's steps again.

**Cause.** A halt waited only for running streams.

**Fix.** It also waits for the results of ended streams, as a drain does, within the same 5 s.

**What went wrong on the way.** That alone made the stage's other streams wait all 5 s. Their owner ignored a binding that handed back unasked, so they moved only when the stage had left. It now takes that for a handover. An abrupt one made heirs compute outputs that were still unused, so the heir waits for its copy.

The next model tester found that a halting stage with no peer then became its own heir, and rebuilt its streams up to 172 times. A holder that has handed back unasked is now no heir (`TestAHaltingStageIsNoHeir`).

**Tests.** `TestATimedOutDrainKeepsResultsForAResume` and `TestStreamsDoNotWaitForAHaltingStageToLeave`. Of 600 simulated runs with timed-out drains and resumes, 267 redid a step before, and 13 afterwards, all of which began with no peer.

**Cost.** Such a stage more often stays its whole 5 s. With no peer, its streams wait that much longer for its restart.

**What is left.** The stage leaves after 5 s, even if a resume has yet to get all its results. It does not wait for a silent gateway's.
