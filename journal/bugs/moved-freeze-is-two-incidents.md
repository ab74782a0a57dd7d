# A frozen stage that was moved made two incidents, and a restored folder invented one

**Found by** a model tester.

**How it showed.** `baton move` of a frozen stage gave "Failover from" and "Lost" for one freeze. A copy of a running gateway's history folder, put back after a clean drain, gave "Lost gateway/0, 8 cut".

**Cause.** The newcomer serves under a temporary name, which passed for the frozen holder's return. The copy had the file that a gateway keeps only while it runs.

**Fix.** A newcomer is not its predecessor's return. The second stays open, with `unseen-drain-is-missing`.

**Test.** `TestAFrozenStageThatIsMovedIsOneIncident`.

**Cost.** None.

**What did not work.** Nothing tells that copy from the folder of a gateway that crashed at the moment of the copy: the bytes are the same, and the directory keeps nothing of a name that has ended. The manual says which files to leave out.
