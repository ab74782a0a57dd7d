# The live page forgot what a large loss cost

**How it showed.** A test gave 84 gateways in 12 cells the loss of 672 stages. One view of the page then fetched 41 MB of news. The incident showed no moves, and the one before it was gone.

**Cause.** Every gateway recorded every lost stage, and the limits counted all gateways' events together. The page also asked each gateway for all that it knew, which was much the same from each.

**Fix.** Only a stage's own cell records its loss. Losses in several cells at one moment are one incident. The count of events is limited for each gateway, and their size in all. Three gateways are asked for everything, and the rest for what they saw themselves. That is 410 kB for 83 of them, and grouping it takes 40 ms.

A stage that is lost while its cell has no gateway is still shown as missing, but has no incident.

**Test.** `TestALostZoneOfALargeFleetIsOneWholeIncident`.
