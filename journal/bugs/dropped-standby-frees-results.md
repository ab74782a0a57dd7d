# A holder that had become a standby freed the results of its own steps

**Found by** a model tester, as a lead, and shown by random scripts in the simulator.

**How it showed.** A stage was handed to an heir that had yet to rebuild. Then the client hung up, the gateway died, or the old holder lacked memory. A resume ran 190 to 210 steps again.

**Cause.** After a handover the old binding is a standby. Standbys leave no results, unless the policy drops them. The heir did not have them yet.

**Fix.** Such a standby leaves its results however it ends, until its heir has got further.

**Tests.** `TestAStandbyThatRanTheStepsKeepsTheirResults` and `TestAStandbyThatASearchHasFoundKeepsItsResults`.

**Cost.** A resume in that moment cannot use it as a standby, and makes a new one.

**A wrong guess.** Making it an ended binding as soon as a search found it cost a resume its standby, and so a rebuild of 6 s after the next loss. It now changes only when its state goes.

**What is left.** One that is sent to the disk before its heir has caught up has its results only with its state, as any stored standby does. No run has shown that. Scripts that crowded the old holder with long prompts did not: the gateway dropped the standby, which then kept its results, or handed a long stream back at once.
