# The Llama engine lost white space beside a marker

**Found by** a model tester (report "formats").

**How it showed.** Code after `</think>` lost its first line's indentation. The lines `Step 1` and `2 is next`, with a call between them, came as `Step 12 is next`.

**Cause.** The parser stripped all white space on both sides of a marker.

**Fix.** After a marker it drops only blank lines, and two runs of text get a line break between them. It holds back at most 256 bytes of white space. That hold had no limit, and made parsing quadratic (report "guards").

**Test.** `test_a_reply_is_parsed_alike_however_it_is_cut` and `test_white_space_is_not_held_for_long` in `python/llama/tests/test_chat.py`. One old row of the first expected the joined text, and now expects the line break.

**Cost.** None.
