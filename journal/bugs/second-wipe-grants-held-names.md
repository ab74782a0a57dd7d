# Members that started empty twice granted a name that was held

**Found by** a model tester.

**How it showed.** A fleet was cut off from its members, which started empty. A new gateway and stage joined as guests. The members started empty again, and the stage got `r0/s0`, whose holder still served 9 s later.

**Cause.** The new gateway had seen two incarnations, so it reported the jurors that it knew, which was only itself. That completed the roll. But it had only known a closed directory, which listed none of the fleet.

**Fix.** A roll is complete only with the report of a juror that has held a real name. A guest's report still adds jurors to await, and still answers for that guest.

**Test.** `TestAJurorThatWasOnlyEverAGuestOpensNoDirectory`.

**Cost.** If the directory is wiped when no gateway has been more than a guest, new nodes are guests for six hours, or until `baton free-names`.

**What lost, by argument.**

- Having a guest report no jurors. An open directory drops such a report, and might later wait for that guest in vain.
- Trusting a guest that has seen another's real name. One old node that reached the first empty members would be enough, though the guest knows nothing of the rest.
