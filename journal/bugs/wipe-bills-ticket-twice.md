# A wipe of the directory billed one ticket twice

**Cause.** A ticket's id was [salted with the directory's incarnation](key-change-bills-ticket-twice.md), and a wipe starts a new one.

**Fix.** A gateway keeps the first incarnation that it has known. Once the directory has another, it puts the old one into its record. A gateway
that starts takes it from there or from its folder, and each looks at one other's record every 2 s. A salt from before a wipe wins, and of two the
lower. A directory that was never wiped gets no write, and its ids are those of ea9b975e.

**Tests.** `TestATicketsIDOutlivesAWipe` was the known issue's. `TestATicketKeepsItsIDAtAGatewayThatStartsAfterAWipe` has real gateways.

**What is left.** A gateway with an empty folder that starts just after a wipe has the new salt until it has read an older gateway's record, which takes
a few seconds. If no gateway and no folder outlasts the wipe, the salt is gone.

**Rejected.** With no salt, 2^32 hashes find two requests with one bill. A longer digest in each usage line would stop that in `baton usage`, but not for
those who sum by `id`, as the manual tells them to.
