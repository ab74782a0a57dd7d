# Unrelated kills ended an innocent request, or barred its prompt

**Found by** model testers (reports `reproduced` and `review`).

**How it showed.** One stream met four kills, with two healthy replicas left, and got 422, as did later requests with its prompt. Two streams with one prompt met three kills each and completed, and their prompt was then refused with 500. In the simulator, four lost replicas ended a request in 22 of 100 runs, and six in 46.

**Cause.** Any four failures added up, wherever in the history they came. The bar summed the strikes of all streams with a prompt, running or not, and was never lifted.

**Fix.** A strike now has the positions that the engine may have been computing, and four end a request only if one position can have caused them all. A death in a new step and three in the rebuild of old ones are two causes. Only the strikes of streams that have ended count towards a bar, and a stream that gets past them lifts it. The referee's scene `unlucky` has its lasting clients again.

A stream that ends beside a holder that is merely silent is no longer struck. Under overload that had flooded the cluster with news of strikes.

**Tests.** `TestKillsThatNoOnePositionExplainsEndNoRequest`, `TestStreamsThatMeetKillsDoNotBarTheirPrompt`, `TestFourLostReplicasEndNoRequest` and `TestStreamsThatEndBesideASilentHolderAreNoNews`.

**Cost.** A request that ends engines at no one position can end eight of a stage, where it was four.

**What is left.** Four deaths in the same call of a rebuild look exactly like a request that cannot be rebuilt, so they still end it. [A later fix](chance-bars-prompt.md) tells them apart where other processes are lost too.
