# A dead link on a thin cable was waited for twice

**Found by** a model tester, on real processes. It came with a fix for [thin cables](thin-cable-redoes-steps.md).

**How it showed.** Three machines had cables of 10 Mbit/s, and the link between two died. Streams waited 5 to 12 s, where they had waited 3 to 4 s.

**Cause.** A holder reports a link only after the time that its own bulk data may explain. The gateway then added all of the other end's time.

**Fix.** It adds only what the other end's time exceeds the reporter's by, and nothing once both ends report the link.

**Test.** `TestALinkDoesNotGetThatTimeTwice`. Of 16 real runs each at 10 Mbit/s, a wait was over 5 s in 10 before the fix, in 3 after it, and in 3 with no allowance for the other end at all.

**What is left.** At 5 Mbit/s, the medians of eight runs' longest waits were 11.4, 9.9 and 7.7 s. Where the rest of that time goes was not traced. The runs shared four cores, twelve at a time.
