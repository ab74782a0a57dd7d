# Offline, a partly cached model was another version

**Found by** a model tester.

**How it showed.** With `HF_HUB_OFFLINE=1` and a cache that lacked `generation_config.json`, a gateway ignored the stages of the same commit.

**Cause.** The check that a cache is whole ran when the Hub was down, but was skipped in offline mode.

**Fix.** Offline mode is one more way in which the Hub cannot be asked. The engine exits, and names the file.

**Wrong guess.** That the test could match the library's message on offline mode. Its mock replaces the client that raises it.

**Test.** `test_a_partial_cache_is_no_version_while_the_hub_is_down`.

**Cost.** An offline cache with no list of files must have, or know the absence of, [the files that are read](llama-cache-lacks-template.md).
