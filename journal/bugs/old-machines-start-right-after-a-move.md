# Old machines that started right after a move founded a directory

**Found by** CI, where `TestOldMachinesStayOutWhileTheMemberThatToldThemIsDown` failed once.

**How it showed.** Two of three members moved, and served. Their old machines started empty 0.4 s later and founded a directory. The member that stayed gave up its disk, and joined them.

**Cause.** Members tell of the voters that they have stored, and store them twice a second. The two that moved were a quorum, so they served before the third had stored their addresses. It had the old list too, and so nothing told of the move.

**Fix.** A member that has moved serves only once each running voter that it hears has stored its address, or after 5 s.

**Test.** `TestAMemberThatStaysKnowsOfAMoveOnceTheMovedOnesServe`.

**Cost.** A move with the folder waits for the others' next survey, which is about half a second. It waits 5 s beside a voter that answers but cannot catch up.

**What is left.** Old machines that start before the moved members serve, or beside a voter that missed the move, may still hear of it from nobody.
