# A gateway with no directory ran a resume's step twice

One gateway was cut off from the directory, and served on its jury's word. A stage then moved to a new process, of which that gateway could not hear. When a client resumed there, the gateway placed the stage elsewhere, and the step in flight ran a second time. The tokens were right. Before juries, such a gateway refused every request.

An outside record of real processes showed it in four requests of one run. `baton audit` let it pass, as a step after a hang-up.

While its directory is late, a gateway now answers 503 to a resume whose cursor names a process that it does not know, or one that is leaving. The client then finds a gateway that knows. After 2 s it takes the resume after all, since the others may be no wiser and the next token is due within 5 s.

So the step can still run twice if the client reaches no informed gateway for 2 s, or if its cursor is older than a failover or a rebalancing to the new process. And with the directory gone for all, a resume whose cursor names a draining stage waits 2 s for nothing. Letting gateways tell each other of new stages would end all three, and was not built.

That refusal has since been deleted. [Holders now introduce new stages](../searches.md), which ends all three.
