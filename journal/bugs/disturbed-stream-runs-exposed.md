# Resumes and overlapping drains left streams with no standby

**Found by** a model developer, with the simulator's runs of long histories, once those judged resumed prompts and let planned changes overlap.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A request that was resumed while its first token was held got it at once, with nothing copied | A resume was never held, since its stages may need the held positions to hand back | It is held, and what a stage says it has had is released | `TestARequestResumedBeforeItsFirstTokenStartsProtected` |
| A kill just after a prompt's hand-off cost all of the prompt | A prompt's only cursor is older than its standby | The holder tells the resume where its standby was | `TestAResumeFindsAStandbyThatItsCursorDoesNotName` |
| Two hand-offs within a round lost the standby | The first resume had yet to adopt it | It adopts at its first token, or once it has caught up with its holder | `TestAStreamThatIsHandedOffTwiceKeepsItsStandby` |
| A drain just after a resume copied everything again | The drain did not look for the old standby | It adopts that first | `TestAResumeKeepsItsStandbyThroughADrain` |
| A hand-off threw a reserve away | Only the standby is adopted | A draining gateway keeps a stream until its reserve is the standby | `TestADrainingGatewayKeepsAStreamWhoseSecondCopyIsCatchingUp` |
| A holder and its heir moved together, and the only copy ended up on the holder's machine | The reserve had been placed for the heir | A reserve replaces a safer standby only if no better place exists | `TestAStreamStaysProtectedWhileItsHolderAndItsHeirMoveOnTwoMachines` |
| A prompt's safer copy was dropped when its holder moved | It never caught up with the running prompt, so it stayed a reserve | One that is near enough becomes the standby | `TestASaferCopyOfAPromptOutlastsItsHoldersMove` |
| A drain dropped a standby when its reserve's holder moved too | It had used up its wait for a successor | It waits a second from the reserve's last progress | `TestAStandbyOutlastsAMoveOfItsReplacementsHolder` |
| A drain dropped a standby that had nearly everything | Behind a large log it counted as empty until it had caught up | Only an empty one is dropped | `TestANewStandbyBehindALargeLogOutlastsItsHoldersDrain` |
| A prompt that had lost a stage twice ran on with no standby | One might have taken over before the next loss was judged | A long one gets a standby, which waits for that | `TestAPromptThatHasLostAStageTwiceGetsAStandby` |

**Cost.** A resumed long prompt waits for its standby as a new one does. A gateway's drain waits for the copies of a stage's. `Reused` has four more bytes.

**What failed.** Comparing the exposure of a reserve that had not caught up with the standby's. Behind a large log both count as nothing, so an empty reserve replaced a whole standby.

**Shown only by seeds.** A reserve was dropped at the handover if it had found more stored than the heir had (630). One that followed a prompt behind a large log counted as stalled (1284). A resumed prompt waited 3 s to adopt its standby, as if that could be ahead of it (451).

A race of rebuilds dropped a prompt's standby, and a drain waited for the prompt's end, since both counted what was not computed yet as lacking (341, and `TestADrainHandsALongPromptOverOnceItsCopyIsLevel`).
