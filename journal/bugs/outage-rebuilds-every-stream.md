# After a long outage, every stream is rebuilt at once

**Found by** a model developer, in the simulator. **Open.**

**How it shows.** All gateways, or all stages, are down for 8 s. Of 400 streams, some go on only 10 or 11 s after that.

**Cause.** A stage frees a silent gateway's state after 7 s. A stage whose own lease has ended becomes a new instance, which has none.

**Tried.** ba650756 keeps a silent gateway's state until its memory is wanted. After the gateways' outage, every stream then goes on within 5 s. But 2 of 300 random runs broke the rule that a stage holds no state 10 s after its last client has left, and a stage cannot tell a silent gateway's clients from ones that have gone. That rule was not loosened. The stages' outage is unchanged, at 11 s.

**Test.** `TestKnownStreamsComeBackSlowlyAfterAnOutage`.
