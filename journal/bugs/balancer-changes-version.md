# One gateway's drain sent every chat to the version at 0%

**Found by** a model tester (report "clients").

**How it showed.** With a load balancer before the old version's gateways, a drain of the one that carried the proxy's pulse sent 30 of 30 chats to the trial version.

**Cause.** The proxy took one pulse's word for the whole URL, and left the version without asking it.

**Fix.** A request goes to a worse version only after up to three tries at the better one. A 429 from that keeps it there.

**Test.** `TestAVersionIsAskedBeforeAConversationLeavesIt`, for a pulse that is draining, cut off or frozen.

**Cost.** While a version is really down, each request first gets up to three quick refusals. If it is frozen, requests wait about 350 ms for each try, once in 3 s.

**What did not work.** Dialling the pulse again was rejected: the balancer may pick the same gateway, and requests would change version meanwhile.
