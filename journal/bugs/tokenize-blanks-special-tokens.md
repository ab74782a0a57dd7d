# /tokenize lost some tokens' texts

**How it showed.** A model tester asked the Llama engine for `token_strs`. Special tokens were empty, and each part of a character was U+FFFD.

**Cause.** The list used a reply's spelling, in which special tokens are hidden.

**Fix.** Parts of a character are spelt by their bytes, as in log-probabilities. An engine's spec may name the tokens that have no bytes, and a Go tokenizer may be a `model.TokenNamer`.

**Tests.** `TestPartsOfACharacterAreSpeltByTheirBytes` and `test_each_counted_token_has_a_text`.

**Cost.** An older baton refuses a spec with names, so it cannot run the newer Llama engine. A flag in baton's greeting would avoid that, but could break users' engines that read the greeting strictly.
