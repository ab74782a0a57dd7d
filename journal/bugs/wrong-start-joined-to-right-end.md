# A wrong start was joined to a right end

**What a model tester saw.** Sound stages gave wrong tokens, after a faulty machine had been found and removed. Release ea9b975e does so too.

**The cause.** A stage had a long prompt stored. A faulty stage before it then ran the first half of that prompt, so it replaced those chunks with ones from wrong inputs, and kept the later ones. A new request compared only the last chunk's checksum with its source's. That was right, so it went on from a wrong half and a right half.

**The same kind.** A standby that began from its own store, or from a shared prefix, compared nothing. Its source's copies followed, with the source's checksums, so the whole looked right when it took over.

**The fix.** Wherever state is put together, each part says which inputs came before it. A chunk has that checksum, and a search of the store stops at one that does not follow from the last, or from the shared prefix. A copy has it too, at 4 bytes a message. A standby that differs is dropped, and forgets what it began with.

**Why the simulator missed it.** Its exact model's state depends only on the last position, so a wrong start changes no later token. `joints_test.go` therefore checks what is computed or copied again. Both tests failed before the fix.

**The random runs again.** Three of 63 faults had ended with a wrong answer that completed after the conviction. After the fix, the same script ran 132 faults, 22 in each of six mixes of caches, devices and kills, and had no such answer. That is weak evidence, since 88 faults before the fix had shown none either. The three were never traced to this cause.
