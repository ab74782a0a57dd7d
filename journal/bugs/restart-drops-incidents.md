# The live page lost its incidents at a restart

**How it showed.** A model tester killed a lone gateway twice. The incidents of its second life were gone in the third.

**Cause.** A restarted gateway is often a guest at first, and names its file so. The pattern of files to load had no guests. Reading the code showed two more losses: a save that failed was not tried again until the next change, and an exit dropped the changes of its last half second.

**Fix.** Guests' files are loaded, also those that are already there. A failed save is tried again, and an exit saves once more. Saving under the plain name was the alternative, but a guest and that name's holder may share a folder.

**Test.** `TestIncidentsOutliveAGuestsNameABadDiskAndTheExit`.

**Cost.** One write at the exit.
