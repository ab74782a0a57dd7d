# With the Hub down, a partly cached commit became another version

**Found by** a model tester, who was checking the fix that lets a cached model start without the Hub. That fix caused it.

**How it showed.** A gateway's cache had the tokenizer and the config, but not `generation_config.json`. It started during an outage of the Hub, and never used the stages.

**Cause.** With no list of the commit's files, whatever was cached counted as all of them.

**Fix.** The cache must have, or know to be absent, the files that loading a tokenizer and a model always ask for. Otherwise the engine exits with the Hub's error.

**Test.** `test_a_partial_cache_is_no_version_while_the_hub_is_down`.

**Cost.** None. Demanding word of every file that is read was rejected unbuilt, since transformers does not ask for them all. That was [a wrong guess](llama-cache-lacks-template.md).
