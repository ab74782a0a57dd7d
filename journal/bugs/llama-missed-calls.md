# The Llama engine returned valid tool calls as text

**Found by** a model tester (report "formats").

**How it showed.** A call with `arguments` before `name`, with no arguments, or with arguments in a string came as markup in `content`.

**Cause.** One pattern knew one order of members, and nothing parsed a finished object.

**Fix.** An object that the pattern does not fit is held, up to 128 KiB, and parsed whole. Its arguments keep the model's spelling. A forced call is a call whatever it names, and templates that write `<function=` no longer offer tools.

**Test.** `test_a_reply_is_parsed_alike_however_it_is_cut` in `python/llama/tests/test_chat.py`.

**Cost.** Such a call arrives in one piece, and so does a Llama 3 reply that is an object beginning with `name` or `type`.

**What did not work.** Holding until `</tool_call>`, as the report suggested, would end early at that text within an argument, and Llama 3 has no such tag. The parser counts braces instead.
