# A member behind NAT never freed a dead holder's name

**Found by** a model tester (report "directory").

**How it showed.** A killed stage kept its name for good.

**Cause.** The member's reaper called it at its outer host and inner port.

**Fix.** It calls loopback when the member listens on every address.

**Test.** `TestAMemberBehindNATCallsItselfOnLoopback`.

**Cost.** None.
