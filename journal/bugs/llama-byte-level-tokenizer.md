# The Llama engine garbled a byte-level tokenizer

**Found by** a model tester (report "formats").

**How it showed.** With a folder like DeepSeek-R1-Distill-Llama's, prompts lost their spaces, and replies had `Ġ` for each.

**Cause.** The folder names `LlamaTokenizerFast`, and transformers 5 then puts SentencePiece's rules over the file's own. It makes exceptions only by Hub id, and the engine passes a path.

**Fix.** If the loaded tokenizer and `tokenizer.json` disagree on being byte-level, the file is used as it stands. Any tokenizer must spell a sample sentence back, or the folder is refused.

**Test.** `python/llama/tests/test_vocabulary.py`.

**Cost.** `tokenizer.json` is parsed once more at the start. Not measured.

**What did not work.** Always using the file as it stands would be simpler. It was not tried, since transformers' classes also change rules of sound SentencePiece folders, and the promise is transformers' answer.
