# Other servers' fields were silently ignored

**Found by** a model tester (report "reproduced").

**How it showed.** 25 of 40 fields that change an answer elsewhere, such as `options`, `format` and `extra_body`, got 200 and the plain answer.

**Cause.** An unknown field was refused only if it was listed, near a known name, or had a suspicious word in it.

**Fix.** Every unknown field is refused by name, unless it is null, has a known default, or is on a short list of harmless ones. Four members of a message that change the prompt elsewhere are refused too.

**Test.** `TestNoFieldOfAnotherServerIsIgnoredIfItCouldChangeTheAnswer` and `TestBadRequestsNameTheCause`.

**Cost.** A client that sends a field of its own must drop it, or put it in `metadata`.

**What did not work.** Longer lists of foreign names had been tried twice, and each trial found more. A list of harmless members was not made for messages, since clients send back all that a server put in a reply.
