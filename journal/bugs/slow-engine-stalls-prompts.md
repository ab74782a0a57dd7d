# With a slow engine, accepted prompts failed as stalled

**Found by** a model tester (`engines`).

**How it showed.** At 10 ms a position and in an overload, the second and third of three accepted prompts got no slice for 30 s.

**Cause.** In an overload prompts go strictly in order, and a long one may wait twice its own time.

**Fix.** A prompt that is over 10 s overdue gains no more priority, so every prompt gets a slice in about that time.

**Test.** `TestEveryAcceptedPromptGetsASliceInAnOverload`.

**Cost.** Prompts that are so late share the engine, so the first of them ends later.
