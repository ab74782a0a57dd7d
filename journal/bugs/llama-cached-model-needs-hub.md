# A cached model did not start while the Hub was down

**How it showed.** A model tester filled a cache with transformers, and stopped the Hub. Nodes exited.

**Cause.** A download lists the commit's files first, and transformers does not cache that list. The listing had no time limit either.

**Fix.** With no cached list, the engine asks the Hub with a limit of 10 s, and uses the cached files if that fails. Trying the cache first would take an interrupted download for a whole one. Always asking would slow each restart behind a silent Hub.

**Test.** `test_a_cache_that_lacks_unread_files_serves_the_same_version`.

**Cost.** The engine requires huggingface_hub 1.32, with which it is tested, to read the cached list.
