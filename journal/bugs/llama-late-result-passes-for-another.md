# A late or repeated tool result passed for another call's

**How it showed.** A model tester sent the result of an earlier turn's call after a new call, and in another chat one result twice. The model took each for the other call's, and answered wrongly.

**Cause.** An id that no open call had was taken to mean that the client keeps no ids. And the ids were compared as a set, which hid a repeat.

**Fix.** Results are paired with open calls one by one, as a template shows them. Only ids that no call ever had mean that the client keeps none. Further results for the last call stay allowed, since they take no other's place.

**Test.** `test_a_late_or_repeated_result_is_refused`.

**Cost.** Such chats get a 400. Moving a late result back to its call would answer them, but would rewrite the order of the conversation.
