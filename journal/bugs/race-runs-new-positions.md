# A race of rebuilds ran new positions on two peers

**Found by** a model tester, as a lead: 304 positions of a prompt ran on two live first stages.

**Cause.** A rebuild may go as far as has been delivered. If a later stage finds a prompt stored, all of it is delivered at once, before the earlier stages have run it. So when such a prompt had lost a stage, and its heir was busy, the peer that raced it computed positions that were new to both.

**Fix.** A stage that trails a stored prompt gets no rebuild beside a holder that may still go on. It is moved by a copy, or rebuilt once it is lost.

**Test.** `TestARaceOfRebuildsRunsNoNewPositionOfAStoredPrompt`: three prompts of 12,050 took 54,187 positions before.

**Cost.** Such prompts stay on a crowded heir, so their first tokens come later. They advance there, and do not stall.

**Not chosen.** Stopping the racer at what is known to have run. A stage tells that only every 5 s, so the racer would win at once, and the heir's latest work would run again.
