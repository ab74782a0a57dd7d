# The Llama engine loaded the shards of an older version

**Found by** a model tester (report "engines").

**How it showed.** New weights in two shards were copied over a folder that had four. Answers came with 200, and with other tokens than transformers gives.

**Cause.** The engine read every `model*.safetensors`, and where a tensor's name came twice, the file that sorts last won.

**Fix.** It chooses files as transformers does, and digests only those. The same kind of slip is refused with its cause: a single file beside a full set of shards, a PEFT adapter (which was ignored), and weights that change between the digest and the load.

**Test.** `python/llama/tests/test_folder.py`.

**Cost.** None.

**What did not work.** Following transformers alone was the first plan. But it prefers `model.safetensors`, so new shards copied over an old single file would still serve the old weights in silence.

The first fix opened every shard in every process. A second model tester found that a stage with `--revision` and only its own shards then did not start. The index now says where each tensor is.
