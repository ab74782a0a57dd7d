# A change on a restored directory took back later ones

**Found by** a model tester.

**How it showed.** After a backup, a version was set to 0% and a host was uncordoned. The directory was restored, and another host was cordoned before any gateway was back. The version had its 50% again, and the first host its cordon.

**Cause.** Two values that had parted were joined by a union, in which the newer value won. That cannot tell a setting that was made from one that was inherited, nor a removal from an absence.

**Fix.** Each setting has the serial of the last command that named it, also if that removed it or changed nothing. A join takes the later word on each.

**Wrong guesses.** Dating settings by comparing a value with the one before misses a command that repeats what the backup has. And a join that always gets a new serial would let gateways join each other's joins for ever.

**Not chosen.** A three-way merge needs the common ancestor, which nobody keeps.

**Test.** `TestTheLastWordOnEachSettingOutlivesARestore`. The tester's script passes.

**Cost.** Dates for the last 128 settings, in a field that 95bd87c2 ignores. They come from the clocks of the machines that ran the commands.
