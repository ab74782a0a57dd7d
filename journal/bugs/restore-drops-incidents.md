# The live page forgot its incidents after a restore of the directory

**Found by** a model tester.

**How it showed.** After a power loss, the only member started from a backup, or empty. Traces and cordons came back from the gateway's folder, and incidents did not.

**Cause.** A gateway loaded only the files of the directory's present incarnation, which kept clusters apart that share a folder. A restore ends that incarnation.

**Fix.** A file also says where its directory is, as those of cordons do. The events of an earlier incarnation at the same place are loaded, and its processes are not. Their epochs are shifted, since epochs start again and one epoch is lost only once: a new crash would have joined an old incident.

**Test.** `TestIncidentsOutliveAnIncarnationOfTheirOwnDirectory`.

**Cost.** A start reads other clusters' files too. A new cluster at the same addresses, with the same folder, inherits the list.
