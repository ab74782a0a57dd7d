# The sum passed over `january.jsonl.gz`

**How it showed.** A model tester joined some usage files, and gzipped the folder. The bill had 10 of 20 requests, with no warning.

**Cause.** Only names with `usage-` could go on after `.jsonl`.

**Fix.** Any name with `.jsonl` is read, gzip is known by its first bytes, and the report lists each file that was passed over. The request history's files also end in `.jsonl.gz`, and may share a parent folder, so they are left out by their exact names.

**Test.** `TestTheSampleHasOneSumHoweverItWasCopied`.

**Cost.** A stranger's `.jsonl.gz` in the folders is now an error, as a plain one was.
