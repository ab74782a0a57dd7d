# One failed call made the steps of earlier calls run again

**Found by** a model tester.

**How it showed.** A first stage was far ahead of the second in a prompt of 4,000 tokens, and one of its calls returned an error. Its heir ran about 2,800 positions again that earlier calls had computed.

**Cause.** The binding was given up with its log, though only the engine's state was spoiled.

**Fix.** It does what it did after a failed export: it frees the state, delivers its log and hands back. The audit record has a new event, `Spoiled`, so the checker excuses only the failed call's own positions. Older records open as before.

**Test.** `TestAFailedCallKeepsTheResultsOfEarlierOnes`.

**Cost.** The heir takes over once the next stage has read that log. It rebuilds meanwhile.

**Wrong guess.** Doing the same for a binding whose stream had already ended made the checker hold the failed step against the resume. Such a binding is still dropped.
