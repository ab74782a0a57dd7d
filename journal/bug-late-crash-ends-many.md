# A crash that comes after its call still ends too many processes

Open. **Found by** a model tester, after [the first fix](bug-late-crash-has-no-limit.md).

**How it shows.** An engine died 0.1 s after it had computed one position of a stream. That stream ended 62 and 72 processes, and completed. With 0.05 s it ended 186, and 9 of 10 other streams failed. A prompt whose crash came one call late ended up to 12 in one try, and up to 6 in a retry.

**Cause.** Each heir rebuilds the bad position and makes two tokens, which clear the strikes. For the prompt, deaths outside its calls count only once the holders are known to be gone, and only within one generation.

**Tests.** `TestAStreamThatEndsEnginesAMomentLateHasEightTries` and `TestARetryOfAPromptThatEndsEnginesOneCallLateHasOneTry`, which are expected to fail.

**Why it is open.** No fix was built. A count that tokens do not clear would also end the innocent streams that move with the bad one, since they lose the same holders at the same times. They would have to be parted first.
