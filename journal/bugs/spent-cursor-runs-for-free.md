# A spent cursor ran again with no bill

**Found by** a model tester.

**How it showed.** Forty resumes from one cursor were all served, and the bill had one request. Repeating a ticket did the same.

**Cause.** The limits on resumes decided only admission. The bill went by the completion's id, which a cursor keeps for ever.

**Fix.** What is admitted as a new request is billed as one. A signed resume past those limits gets a line with a new id and today's date, for its prompt and its new tokens. Tries of a ticket have the same limit at each gateway. An expired cursor also stays expired until there is a new token, or a resume and a hang-up would renew it for nothing.

**Test.** `TestReplaysPastTheLimitAreBilledAsNewRequests` and `TestAnExpiredCursorIsAReplayAndBuysNoFreshOne`.

**Cost.** An honest client that resumes in mid-answer after more than two minutes pays for its prompt again. A further resume needed [another fix](replay-tokens-billed-twice.md). Counting tickets takes up to 12 MB.

**What was rejected.** Answering 400 is simpler. But a slow reader or a very long prompt can hold an old cursor through no fault of its own, and would lose its answer to a gateway's death.
