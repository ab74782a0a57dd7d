# A move left the guest that it was to replace

**Found by** a model tester.

**How it showed.** A stage served as a guest, since its name was reserved. After `--replace`, both processes went on serving.

**Cause.** The new process looked up only the real name.

**Fix.** If that has no holder, it drains the guest that the directory lists for it. Nothing else was tried.

**Test.** `TestATakeOverFindsTheGuestOfAReservedName`.

**Cost.** One more read for each try while a name is reserved.
