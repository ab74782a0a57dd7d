# Two directories served at once while one member grew to three

**Found by** a model tester (report "directory").

**How it showed.** The first member returned with an empty disk and its old list, founded a directory of one, and granted names that the other two had granted.

**Cause.** A member asked only those that it listed, and one with a leader ignored what it heard.

**Fix.** A survey says who is asking, and a member also surveys its callers. One that lists nobody else listens for 1.6 s before it founds. A member leaves its directory for a larger one that lists it.

**Test.** `TestAMemberWithAnOldListAndNoDiskFoundsNothing`, `TestTheSmallerOfTwoDirectoriesEnds`.

**Cost.** A lone member's first start takes 1.6 s longer. Two directories that cannot hear each other still both serve until they can.

**What did not work.** Founding at once and yielding at the first call was rejected: holders that renewed there in between would lose their names.
