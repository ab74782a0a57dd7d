# Moving a member wiped a directory of one or two

**Found by** a model reviewer, reading the manual against the code.

**How it showed.** A member was restarted at a new peer address, as the manual says. With one or two members, every holder lost its name.

**Cause.** A folder from another address counted as empty, since it may be a copy of one that is still in use. Three members can spare one disk. Fewer cannot.

**Fix.** Such a member still joins afresh if there is a leader. Otherwise it resumes, and changes its address through Raft before it serves. Raft works meanwhile, because a member that knows where the other is can both send and fetch.

The folder counts as empty, as before, if its member still answers at the old address, if the new list keeps no majority of the voters, if the new address is another voter's, or if a key was added or removed.

**Tests.** `move_test.go`.

**Cost.** None.

**What did not work.** At first an old process that had only been frozen woke with the same id as the new one, and panicked. Members now hear an id from another address only if that process has been in the latest revival.
