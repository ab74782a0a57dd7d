# A flood took another cell's last memory

**Cause.** A cell takes another's overflow up to nine tenths of its memory. It guessed those answers' lengths from its own. Longer ones then grew into the last tenth.

**Fix.** A request that overflows reserves memory for its whole `max_tokens`. In the test, 106 requests overflow in place of 130, and none of the other cell's own is refused. Requests with no limit overflow far less than they did.

**Test.** `TestAFloodLeavesAnotherCellMemoryForItsOwn`.
