# A loss among large fields made streams wait 13 s

**Found by** a model tester (`state`).

**How it showed.** 4,500 chats with 250 KiB of fields each ran on three replicas. After one kill, streams waited up to 12.6 s.

**Cause.** Each heir is sent its request's fields, and its engine decodes them. Admission counted only the positions that a loss would have rebuilt, and these generations were too short for standbys.

**Fix.** Admission counts the fields that a machine's loss would have the gateway send, and that each peer would take in, and keeps both within 2 s.

**Test.** `TestAKillAmongLargeFieldsCostsUnderFiveSeconds`. `TestTheSparesOfALostStageDoNotOverflowALink` now sends its 1,200 requests as resumes, which admission does not limit.

**Cost.** A gateway runs at most 64 MiB of fields on one machine: about 260 streams with the largest fields at one stage, or 800 with 20 KiB at four. Fields that a standby has count too, since the standby may go.

**What is left.** The time for a byte is a constant, from the run above. A slower network or decoder needs more, and so can a full gateway that takes another's resumes.

**Not tried.** Sending equal fields once for each link does nothing for fields that differ, nor for the decoding.
