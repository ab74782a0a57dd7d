# A new build finished an answer of the last release's build

**Found by** a model tester.

**How it showed.** A Go model with no `Settings` was rebuilt on this release with other weights. A stream of the a027db7 build resumed at the new one, and completed with 5 tokens of the old weights and 15 of the new.

**Cause.** A cursor that named no build was allowed anywhere. Those of a027db7 name none. Nor did one that a resumed stream issued before it had a route, so a second resume could cross builds of this release too.

**Fix.** If the model has no `Settings`, a cursor with tokens and no build gets 409. A resumed stream names the build of the cursor that it brought until it has a route.

**Test.** `TestACursorNamesTheBuildOfAModelWithNoSettings`.

**Cost.** Such a stream of a027db7 needs an old gateway, even if the weights are the same. [A new one passes it on](upgrade-strands-resumes.md).
