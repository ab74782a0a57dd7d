# A service of package `call` could not move from the last release

**Found by** a model tester, before any release had it.

**How it showed.** An old holder and a new spare refused each other's links, so nobody served and the state was lost.

**Cause.** The pipeline's messages had changed, and I raised `link.Protocol`. That is the version of the frames, which calls share. The pipeline has its own `revision` in package `wire`.

**Fix.** That is raised instead. The pipeline's protocol is still 6.

**Test.** None in the project, since it needs a build of the last release. The tester's script moved a service between the two.

**Cost.** None.
