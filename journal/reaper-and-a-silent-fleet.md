# The reaper counts only while it hears the fleet

## Problem

The reaper counted all time in which its own writes went through. An embedded member's reaper writes over loopback, so it went on counting while no node could reach the members. A cut of 3 s between the fleet and a healthy directory ended every lease, steps ran twice, and streams failed. `TestACutFromTheWholeFleetEndsOnlyTheLeasesOfTheDead` failed on the old code.

## The rule

The members' reaper hears the fleet when the store has a write that is not its own pulse. If it hears nothing for a third of a holder's lease, that holder's count starts again. Revisions count all writes and the pulse key's version counts the reaper's, so the check costs one more key read in each pulse.

Any other reaper runs in a gateway. Its writes cross the same network as the holders', so it counts as before.

| Option | Why not, or why |
| --- | --- |
| Stop the count in a silence, and go on afterwards | The first holder to return would start the count for all, with up to 0.8 s already spent. A holder may need over a second to connect again |
| Count only while most holders renew | After the loss of most machines, their names would never come free |
| Take a closed connection for a death | It says nothing after a loss of power, and the relay would need state |
| **Start the count again after a silence** | Chosen. An outage of the store is already treated so |

Only the chosen option was built.

## When every holder is dead

That looks the same as a cut, so the names stay until some node is heard. A newcomer that asks for a name counts for itself, as it always did. A watcher writes the `probe` key when it sees that nobody else writes, so its view still empties after one lease. `baton status` must not end leases, since an operator may run it beside the members during a cut. The reaper therefore stores the length of the silence, and `status` shows the names as `lapsed`.

**Cost.** After all nodes have died together, one that picks its own number skips the dead names, which come free a lease after its start. That used to happen only in a restart within 2 s.

## What remains

One node that still reaches the members counts as the fleet, and those that are cut off then lose their names. The directory alone cannot tell them from dead ones. A lease under about 1.2 s may also end before the silence is noticed.
