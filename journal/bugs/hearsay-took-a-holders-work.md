# The directory's return cost a healthy stage its work

An outside record of three cells saw steps of three requests run twice, 0.2 s after the directory came back. A gateway took work from a stage of another cell "since its lease ended", though it had not.

A gateway lists a stage on a holder's word only if its epoch is newer than any in the view. A guest has no epoch, yet counted as the newest, so after that every stage was news. Stages of other cells were listed as the gateway's own, and got work. The directory's return ended that hearsay, and no change came to list them under their real names.

A guest now leaves the newest epoch as it is. And a stage that the directory has keeps its listing when its hearsay ends, so its work moves in good order. A script lost work in two of three cells before, and in none with the second rule alone, or with both.
