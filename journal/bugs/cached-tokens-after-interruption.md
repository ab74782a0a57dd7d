# `cached_tokens` was wrong after an interrupted prompt

**Found by** model testers (reports "record" and "clients").

**How it showed.** A new cluster's first request reported 2,896 cached tokens after its gateway was paused. A drain during a prompt turned 8,000 cached tokens into 0.

**Cause.** A stage reported one figure for what it found stored and what it took over from the request's earlier self. The gateway guessed which it was: all its own after a resume, and none after its own restart.

**Fix.** A binding remembers what it found in the store, and reports that apart, also to a generation that takes it over.

**Test.** `TestWhatWasFoundStoredSurvivesAnInterruptedPrompt`.

**Cost.** One more number in a `Reused` message.

**What did not work.** Putting the figure into a later cursor would mend a drain, but not a gateway's death.
