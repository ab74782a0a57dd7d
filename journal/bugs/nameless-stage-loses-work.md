# A healthy stage lost its work when the gateway's view dropped its name

**Found by** the simulator, in seeds 307 (`juries`) and 7000760 (`resumes`).

**How it showed.** As the directory came back, a gateway said goodbye to a stage that was serving it. The step in flight ran again.

**Cause.** A search had introduced the stage under an old name. In one seed the directory had been wiped, and the stage lived on its jury. In the other it had become a guest, and its old name was freed. The gateway took the lack of a name in its view for the end of the lease.

**Fix.** A stage that has work stays listed for as long as its link proves a lease. It still goes at once if another process has its name, or if a stage that may have other weights is listed.

**Tests.** `TestAStageThatIsKnownByHearsayKeepsItsWork` and `TestAStageThatProvesALeaseKeepsItsWork`.

**Cost.** None that was measured.

**A wrong guess.** Keeping only the introduction mended the first seed. In the second, the watch had listed the old name for a moment, which ended the introduction.
