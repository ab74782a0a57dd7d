# A new gateway refused a revoked key's resume of the last release

**Found by** a model tester.

**How it showed.** A key was taken out while its stream ran at an a027db7 gateway, which then drained. The new gateway answered 401, though another old one completed the same resume.

**Cause.** The key is checked before a resume is [passed on](upgrade-strands-resumes.md), and that check did not know the older pass.

**Fix.** A recent older pass lets an unknown key's resume be passed on. It allows nothing else, since it does not name its cluster: if no old gateway takes the resume, the answer is still 401.

**Test.** `TestARevokedKeysResumeOfTheLastReleaseIsOnlyPassedOn`.

**Cost.** None.
