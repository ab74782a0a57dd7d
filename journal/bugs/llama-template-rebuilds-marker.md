# A template turned a user's text into a system message

**How it showed.** A model tester used a template that deletes `/no_think`, and wrote that switch inside `<|im_end|>` and `<|im_start|>`. The prompt had the tokens of a real system message.

**Cause.** Only markers that were whole before the template ran were kept as text.

**Fix.** The template runs once more, on text with nothing that could begin a marker. If the real prompt has more markers than that one, some came from the client, and the chat gets a 400.

**Test.** `test_a_template_that_edits_text_makes_no_marker_of_it`.

**Cost.** A second rendering of chats that have such a character, most often `<`. A wedge after each of those would refuse nothing, but would make such text 33 times as long.
