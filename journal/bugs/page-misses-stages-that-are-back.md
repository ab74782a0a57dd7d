# After a power loss, the page missed stages that were back (open)

**Found by** a model tester.

**How it shows.** Everything loses power and starts again. The page says that six stages are missing, though six serve. After a wipe of the directory, it also told of six lost stages when none had ended.

**Cause.** Stages that pick their own names get new ones while the old are listed. A newcomer stands in for a stage only if it came after the failure, which no gateway saw, so that is dated by the lease's end. The wipe was not traced.

**Test.** `TestKnownAStageThatIsBackBeforeItsOldLeaseEndsStaysMissing`. No fix was tried.
