# A stream on a stored prompt had no usable standby

**Found by** three model testers (`state`, `core` and `record`).

**How it showed.** A later turn of a long conversation, or a burst on one stored document, got its first token at once. One kill then cost 7 to 29 s, and requests failed as `stalled`.

**Cause.** Any spare counted as protection, however empty. A standby began from nothing, even where its own store had the prompt, and copied at no more than twice the engine's pace. Admission charged nothing for stored positions.

**Fix.** One figure, exposure, is the time to compute again what no standby has. A source tells the owner how far its standby is. A standby starts from its own store, keeps a finished turn as its holder does, and is placed where the prompt is stored. Admission charges what a request finds in a store. The rate of copies has no cap while over a second is exposed. A first token waits, for up to 15 s, until its exposure fits: the owner keeps the prompt's last position from the first stage, so no stage has a new state to handle.

**Test.** `TestEveryTurnOfAConversationIsProtectedFromItsFirstToken` and `TestABurstOnAStoredPromptIsProtectedOrRefused`, which work the figure out from the record every 20 ms.

**Cost.** Link protocol 4. A turn of over 0.1 s of work is stored twice. A burst on a long prompt that only one replica has is admitted a few at a time. A loss while a first token is held costs a rebuild of the prompt.

**What failed.** A loaded standby at first kept nothing: its engine had never run, so a save seemed dearer than computing. With the prompt in both stores, a kill still cost 6.6 s in the simulator, because sixteen standbys loaded at the capped rate; loading now counts as exposure. Behind a large log, a standby that had four fifths was worth nothing, since the stage before had forgotten the rest.
