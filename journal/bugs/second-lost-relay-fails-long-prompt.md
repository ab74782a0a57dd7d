# A front knew nothing of a relayed stream's progress

This is also `relayed-stream-stalls-twice-as-long` and `cut-zone-strands-relayed-streams`.

**Found by** model testers.

**How it showed.** A long prompt that advanced failed as `stalled` when it lost a second back. A stream that did stall got its error after 53 s. A front that was cut off kept resumable streams until they failed.

**Cause.** The front counted 28 s from its first lost back, and only a token ended that. Each new back began its own 29 s. Only a front with a lease sent clients away.

**Fix.** A relayed stream ends when a local one would. The back tells of progress that brings no token, and the front passes the time without progress to the next back. A resumable stream that has had no answering back for 2.9 s is cut.

**A wrong guess.** At first the front cut streams once it had lacked a lease for a while. But a gateway that is cut off soon serves as its own guest, and so has one.

**Tests.** `TestARelayedPromptThatAdvancesOutlastsTwoOwners`, `TestARelayedStreamStallsNoLongerForLosingItsOwner` and `TestAFrontThatIsCutOffSendsItsResumableStreamsAway`.

**Cost.** Up to five small messages a second for each relayed prompt, and a change of the protocol.
