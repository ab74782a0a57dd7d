# The reading stage never noticed a dead link

**Found by** a model tester, in the report "core".

**How it showed.** A firewall forgot one connection between two stages, and all its streams failed, though new connections
worked. After a cut of over 11 s, streams failed beside a healthy replica, or after the network had healed.

**Cause.** Only an end with numbered frames out noticed silence. That was the source, which is the listener and cannot
dial. It gave the session up after 10 s, and its report with it. The reader's probes were bare frames that need no answer.

**Fix.** A probe is a numbered frame with no messages, which is acknowledged at once. Its silence is then a stall like
any other: the reader dials again, and reports the link.

**Tests.** `TestADialerThatOnlyReadsNoticesADeadConnection` and `TestStreamsGoOnSoonAfterALongCutBetweenStages`.

**Cost.** One more frame for each probe.

**On the way,** `TestNoStageReturnsToADeadLinkForItsRoom` met a seed in which two neighbouring stages moved at the same
moment, on to the two ends of a dead link. Each had looked only at the other's present holder, and now looks at its heir too.
