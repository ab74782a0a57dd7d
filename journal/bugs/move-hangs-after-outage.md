# A move never ended after a brief outage of the directory

**Found by** a model tester, in `make promises` (scene `mayhem`, seed 71301). Release 95bd87c2 passes the same script.

**How it showed.** The lease of a `stage --replace` process on `NAME/incoming` ended while the directory was away. Both processes then stayed for good, and the new one got no work. No request failed.

**Cause.** When the directory returned, the process made two claims at once. It took a guest's name, and released `NAME/incoming`, which it was granted too. A gateway called a holder by the shortest name that it had seen, and only counted the names that went. So it kept the released name and its epoch. It dialed the stage under a name that the stage had never taken, and had no opinion of the name that the stage asked about.

**Fix.** A listing keeps its names, and goes by the shortest of those that are left. That also covers a stage that trades its name for a guest's, and one that was first listed on hearsay.

**Test.** `TestAHolderGoesByANameThatItStillHas`. The simulator's stages do not make two claims at once, so it cannot show this.

**Cost.** None.

**Options.** The first version chose the name as each one went. If a wipe took both names, the holder could then end with the longer one, and not give way to another holder of the public one. So the name is chosen after each batch of changes. The two claims may still race, and the stage still asks by name: both are harmless with a right view.
