# Unstreamed log-probabilities exhausted the proxy

**Found by** a model tester.

**How it showed.** 200 unstreamed chats of 4,096 tokens with 20 `top_logprobs` took the proxy past 1.5 GiB.

**Cause.** The proxy builds a whole reply from a stream, and only bodies counted against its budget.

**Fix.** Each request has [a tab](unread-token-lists-exhaust-gateway.md) for its body, its prompt's tokens, the tokens seen and its reply. Log-probabilities are reserved before a gateway is asked. They are kept in blocks, and written with no copy. The proxy also kept the copy of each body that it had sent, and now drops that at the acceptance.

**Test.** `TestWhatAReplyWillKeepCountsAgainstItsKey`. The same load now peaks at 663 MiB.

**Cost.** 131 of those 200 chats get 429. The copy of a body that is being sent is not counted, so bodies can briefly take twice their budget.

**What was rejected.** Charging only as a reply grows is too late, since all 200 are accepted while they are small.
