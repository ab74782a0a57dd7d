# An older stream of a completion cut a newer one, or computed beside it

**Found by** a model reviewer, from the code, and by the simulator.

**How it showed.** A gateway woke and launched its stream again after the client had resumed twice, or after the resume had completed: all 657 steps ran a second time. If its own stream was a resume with no token yet, it cut the one that the client was reading. So did a resume whose orders were held up on a link, in 9 of 40,000 seeds.

**Cause.** The last stream to bind won. The only exception was a launch of the one generation whose binding had last been taken, while that binding lived.

**Fix.** A resume's `Bind` says when its stream was accepted, and a link bounds that time on the holder's clock. A holder remembers each resumed completion's newest stream for 30 s, and refuses the first stream or one that is surely older.

**Tests.** `TestAGatewayThatWakesYieldsToAnyLaterResume` and `TestAResumeWhoseOrdersComeLateCutsNoNewerOne`.

**Cost.** At most 8 MB in a stage, and about 15 bytes in a resume's `Bind`.

**What did not work.** Bounds from the latest frame alone say nothing about a frame that was itself held up, so the link keeps its best sample. An echo drifts over a long quiet, and at first 24 seeds had a stream refused as older than itself.

**What is left.** If the bounds overlap, the last to bind still wins: 1 of 40,000 seeds. A request that waits in a frozen gateway's socket is accepted last. In both, the client that is cut resumes.
