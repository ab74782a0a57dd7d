# With the Hub down, a cache with no chat template was another version (partly open)

**Found by** a model developer, who read [an earlier fix](llama-partial-cache-splits-version.md).

**How it showed.** A download had stopped before `chat_template.jinja`, `added_tokens.json` or `special_tokens_map.json`. With the Hub down, the engine started on what it had, as another version of the model.

**Cause.** With no list of the commit's files, the cache had to have, or know the absence of, only three of those that are read.

**Wrong guess.** That transformers does not ask for the others. It asks for every one that has a fixed name, and the cache notes each refusal.

**Fix.** A cache that has such notes must have word of every such file.

**Test.** `test_a_partial_cache_is_no_version_while_the_hub_is_down`, whose six new cases failed without the fix. The tests' caches now also ask for absent files, as transformers does.

**What went wrong.** At first every cache had to. A model tester showed that a mirror's refusals leave no notes, so that a whole cache was refused. One with no notes is judged by the three files as before, and can still pass unfinished. `test_a_cache_that_lacks_unread_files_serves_the_same_version` has that case, which failed in between.

**Cost.** None known.

**Still open,** as `llama-cache-lacks-further-template`. transformers finds the files in `additional_chat_templates` by a listing that it does not cache, and fetches them last. A cache that stopped there has the same files and notes as a whole one of a model that has none. Refusing both would refuse every cache that transformers has filled, which was [a bug too](llama-cached-model-needs-hub.md). `test_a_cache_that_lacks_a_further_template_is_no_version` shows it.
