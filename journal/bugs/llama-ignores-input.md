# The Llama engine ignored some messages and template arguments

**Found by** a model tester, with a template in Qwen3's shape.

**How it showed.** `"chat_template_kwargs": {"think": false}` got 200, and the model still reasoned. A message with the role `function` was left out of the prompt.

**Cause.** Any word of the template counted as a variable, also the one in `<think>`. Only dropped system messages were looked for, and only among several.

**Fix.** Jinja names the variables. If the last system, tool or function message is not in the prompt as it stands, the template is run again with other text there, and the chat is refused if nothing changes.

**Test.** `test_a_word_of_the_template_is_no_variable` and `test_a_role_that_the_template_passes_over_is_refused`.

**Cost.** A template that escapes tool results runs twice for such a chat.

**What did not work.** Looking for the role's name in the template, as the tester proposed, cannot tell: nearly every template with tools has the word `function`.
