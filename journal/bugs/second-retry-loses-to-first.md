# A client's third try lost to its second (partly open)

**Found by** a model tester. [An earlier fix](abandoned-try-fails-its-retry.md) caused it.

**How it showed.** With no fault, a client tried one ticket twice at one proxy and then at another, and left the connections open. The last try got 502, and the second completed.

**Cause.** A try that ends an earlier one may resume once, in case a paused gateway starts that one late. It got that allowance even if the earlier one had long been running, and spent it on the client's next try.

**Fix.** A try that has had a token from its present gateway, and has no stray tries of its own, passes on no allowance.

**Test.** `TestATryThatHadATokenEarnsItsRetryNoResume`, which failed without the fix. The tester's script passes.

**Cost.** An atomic read for each token.

**Still open,** as part of `abandoned-try-fails-its-retry`, if the first try had no token yet. Going by its acceptance was not chosen: a gateway can pause between that and telling the stages.
