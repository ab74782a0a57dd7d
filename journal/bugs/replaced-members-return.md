# Replaced members served a second directory

**Symptom.** Two of three members were lost, and replaced at new addresses with a reset. When the two old machines started again, all five processes were ready, in two directories. Release 4184008 kept the two out.

**Cause.** The old members heard of the new leader from the member that had stayed. But a member whose own directory could have a quorum left it only for a larger one.

**Fix.** A directory also gives way if the other has its member's name at a new address, and the seats that they share have all gone over. That holds for members that start and for those that were only paused. `TestMembersThatReturnAfterAResetStayOut` has both.

**What is left.** Old members still serve if they reach no member that stayed, or if their replacements have other names. Giving way to any directory that has taken one of their seats would let one member, reset and reused elsewhere, end a healthy directory.

**A related fault.** `baton member move`, given by mistake in the stopped old member's folder, waited there. At that machine's next start it took the seat from the moved member. A folder that has its seat now drops the order before it asks anyone.
