# A vote waited for a voter that was back, or long dead

**Found by** a model tester, with real processes.

**How it showed.** Two of three machines agreed, and all three were up, yet the stage refused requests for 43 to 53 s. One had restarted just before. With the directory down, a stage that was killed 70 s earlier held up a vote until the directory returned.

**Cause.** A voter counted as back only under its old name, which a quick restart cannot get. And its minute began when it left the directory.

**Fix.** A process that is admitted on a machine after another there has exited takes that one's place. The minute begins with the exit, or with the end of the lease if that comes first.

**Tests.** `TestAVoterThatRestartsUnderAnotherNameIsBack` and `TestADeadVotersMinuteEndsWhileTheDirectoryIsDown`.

**Wrong guess.** Each process first took one place only while it lived, so a second restart left the first voter absent again. A model tester found that. A process that is lost now hands its place on.

**Cost.** None was measured.
