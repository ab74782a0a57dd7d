# The Llama engine spelt SentencePiece's spaces wrongly

**Found by** a model tester (report "engines") and a model tester (report "formats").

**How it showed.** Indentation came as `▁▁▁▁`, and a chat's reply began with a space that transformers does not give.

**Cause.** The engine had its own copy of the decoder's rules. It skipped added tokens, and lacked the rule that strips a text's first space.

**Fix.** The tokenizer's own decoder spells each token, behind a letter so that it does not count as the first. The engine's rules are left only for tokens that are part of a character. The reply's parser drops the first space if the decoder would.

**Test.** `test_a_reply_is_spelt_as_the_tokenizer_decodes_it` in `python/llama/tests/test_vocabulary.py`.

**Cost.** Every chat of a SentencePiece model now has a parser, so its tokens cost calls to the gateway's engine. Not measured.

Giving these chats a parser brought a new wrong answer, which a second model tester found. If the user's message ended in `<think>`, the parser saw it through the silent `[/INST]`, and took the whole reply for reasoning. It now looks only after the last special token, and only if the model reasons (`test_a_user_does_not_open_the_reasoning`).
