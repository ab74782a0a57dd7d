# The Llama engine ignored a stored head, or could not load one

**Found by** a model tester (report "engines") and a model tester (report "formats").

**How it showed.** A tied model whose head was fine-tuned gave other tokens than transformers. A tied folder that stores only `lm_head.weight` did not load.

**Cause.** With `tie_word_embeddings`, the head was always read from the embedding.

**Fix.** Each of the pair is read from its own tensor, and from the other's only if it has none.

**Test.** `test_a_tied_models_stored_head_is_used` in `python/llama/tests/test_folder.py`.

**Cost.** None.
