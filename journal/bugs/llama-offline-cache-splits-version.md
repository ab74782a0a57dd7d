# One commit of a model became two versions

**How it showed.** A model tester ran an offline stage on a cache that transformers had filled. A gateway that had downloaded the same commit ignored it.

**Cause.** The digest covered every JSON file in the cache, even `train_results.json`, which only the gateway had fetched.

**Fix.** For a model from the Hub, the digest covers the commit and the files that are read. The commit alone is not enough: a cache that lacks `generation_config.json` or the template really gives other answers.

**Test.** `test_a_cache_that_lacks_unread_files_serves_the_same_version`.

**Cost.** Most models from the Hub get a new digest, once.
