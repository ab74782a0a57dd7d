# A version that was down lost its conversations

**How it showed.** A model tester restated one share while another version restarted. Afterwards 32 conversations of 100 had changed version.

**Cause.** Ranges were dealt only to versions that ran, since only those had a known model.

**Fix.** With its model stored, an absent version takes part. It yields what the running ones need, or a retired version at 100% would block its successor.

**Test.** `TestAVersionThatIsDownKeepsItsRangesUnlessTheyAreNeeded`.

**Cost.** None.
