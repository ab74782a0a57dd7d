# A woken gateway's old state stayed for 11 s

**Found by** a model developer, in the referee's scene `gateways` with seed 100, on two cores. **Still open,** and seen once.

**How it showed.** Clients hung up on a gateway that was frozen for 6 s. It woke, found its lease ended, and began anew. Five of eight stages freed the old instance's state 5 s after that, and the others 0.6 s after it. So it took 11.07 s, where the referee allows 10. No request was affected.

**Likely cause,** from the logs and the code, and not confirmed. A renewal that is handled after the pause has no time remaining, and `takeRenewal` in `endpoint/node` takes that for a lease that lasts until now. The proof has run out when it arrives, so no message is accepted on it. But a holder counts its 5 s from the end of the latest proof.

**Tried.** Six short runs paused the directory just before the freeze, to have a renewal under way: three of this code and three of release 95bd87c2. Each freed the state within 7.1 s, as did four short runs without that pause. So there is no test.

Ignoring such a renewal was not built. A starved gateway's renewals can all be that late, and it would then lose its state sooner.
