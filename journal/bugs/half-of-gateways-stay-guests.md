# After a loss of power, half of the gateways got no names back

**Found by** a model tester. [The doubt](snapshot-gives-name-back.md) had caused it.

**How it showed.** Everything lost power, and one of two gateways returned. All nodes served, but kept guests' names.

**Cause.** A doubt ended with half of the gateways only if one of them had a running lease. A gateway that had exited could not say what it had seen.

**Fix.** Its lock file now says that, so half will do. A gateway also answers for its predecessors whenever it meets a doubt. It used to do so once, which a second restart of the members erased.

**Test.** `TestHalfOfTheGatewaysReturnFromALossOfPower`.

**Cost.** A snapshot from the moment at which half of the gateways ended is now believed, if their folders have not been used since. Before, that took more than half.

**What lost, by argument.** Letting the half with the lowest id decide mends only every second loss.
