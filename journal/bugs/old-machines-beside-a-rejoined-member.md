# Old machines founded a directory beside a member that had rejoined

**Found by** a model tester.

**How it showed.** Two of three members moved. The third kept the old list, lost its disk and rejoined. The new machines were cut off, and the old ones started empty. They founded a directory with the third, and a name had two holders.

**Cause.** [The earlier fix](old-machines-after-a-full-move.md) noted only addresses at which the list and the voters had agreed. On the new disk they never had, so the empty processes passed for replacements.

**Fix.** A member notes the whole list with which it last joined or served. Only an address that has changed since then can be that of a replacement. Noting just the names that had no entry would have missed a member that is restarted with an older list.

**Test.** `TestOldMachinesFoundNothingBesideOneThatJoinedAfterTheMove`.

**Cost.** If a member serves with the new list before the others move, and most then start empty at the new addresses, its folder must be emptied too. The log says so.

The next model tester showed that this cost needs no unusual order: the first of several members that move always has such a list. With two members, one lost disk is enough. The fix stays, since the old bug gave a name two holders. It is open as `lost-disk-in-a-move-hangs`.
