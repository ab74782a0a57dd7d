# With long calls, a prompt's standby stayed short of its end

**Found by** a model tester, who put a test's limit back from 3 s to 2 s.

**How it showed.** Two seconds after the first token, a standby had 1,797 of 2,048 positions.

**Cause.** It was not slow exports, which had been the guess. A standby that has once caught up may lag by as much as one call rebuilds. This one had caught up early in the prompt, so its copy stopped for 0.8 s at a time, until that allowance had shrunk.

**Fix.** Where calls are long, no lag is allowed within a prompt that has been computed.

**Test.** `TestACopyKeepsUpBetweenLongCalls`, which failed without the fix.

**Cost.** A short answer's standby may get the end of a prompt that it would have gone without.

**Tried.** The same for all engines (3b620c9d). The worst wait after the loss of two machines rose from 1.49 to 1.58 s, and throttling all machines caused 46 handovers where there had been none.
