# `up` restarted stages as another release

**Found by** a model tester.

**How it showed.** The program's file was replaced while `up` ran. Each stage that crashed then came back `ignored`, until a stage had no usable holder.

**Cause.** `up` kept its program's path, and ran whatever was there.

**Fix.** It runs a link to `/proc/self/exe` in its folder, or on macOS a copy. The link has the program's name, since `ps` would otherwise call every node `exe`.

**Test.** `TestUpKeepsRunningItsOwnProgramOnceTheFileIsReplaced`.

**Cost.** To try a new build, restart `up`. The copy on macOS has been compiled, and not run.
