# Streams left a slow holder for standbys that were far behind

**Found by** the simulator, in seed 30573 of [long histories](../long-histories.md).

**How it showed.** Two seconds after a machine's loss, an heir was judged slow. Four streams left it, and one waited 9.8 s.

**Cause.** A stream leaves a slow holder at once if its standby has ever caught up. These had done so while the heir was still loading, and had under a third of their histories.

**Fix.** It leaves at once only if the standby lacks under a second's work. Otherwise it runs on until the standby has caught up, as in a drain.

**Test.** `TestLongHistoriesThatOnceLostTheirProtection`.

**Cost.** A stream whose standby lags stays longer on a slow holder.
