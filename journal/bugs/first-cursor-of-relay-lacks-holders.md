# A relayed request's first cursor could name no holders

**Found by** a model tester.

**How it showed.** Of requests that were cut before their first token, 2 to 3% ran their prompts again.

**Cause.** The front told the request's goroutine of the acceptance, and only then of the route. That goroutine raced to make the cursor.

**Fix.** The route comes first, as for a local generation. It costs nothing.

**Test.** `TestARelayedRequestHasItsRouteWhenItIsAccepted`.
