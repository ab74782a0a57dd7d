# The end of a tool call came out as text

**How it showed.** A model tester taught a model to write a call's `id` after its arguments. The reply had the call, and the content `, "id": "1"}` with the closing tag.

**Cause.** The parser expected the call's brace right after its arguments.

**Fix.** After a comma it drops the rest of the object, if that is within 256 bytes. With no limit, a call that never closes would swallow the rest of the reply.

**Test.** Two rows of `test_a_reply_is_parsed_alike_however_it_is_cut`.

**Cost.** Replies parse differently, so `RULES` is 4, and each Llama model is a new version.
