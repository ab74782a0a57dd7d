# A short random key could pass for a heading

**Found by** a model tester, in [the fix for headings](heading-is-a-key.md).

**How it showed.** About 0.8% of the keys from `openssl rand -base64 12` were skipped, and got 401. The log named the line.

**Cause.** A bare line was a key only if it looked random, and `+` or `/` can cut so short a key into pieces that look like words.

**Fix.** [Stated forms replaced the guess](placeholder-becomes-key.md). So short a key now always needs `name=`, and the first one shows that. Chance is left only in the mixed form, near its least length. Of 50,000 random keys of each length, 0.67% had too few changes at 32 characters, and 0.004% at 43.

**Test.** `TestHeadingsAndRulesAreNotKeys` and `TestGeneratedKeysNeedNoSetting`.

**What did not work.** A second rule priced each line of 16 characters and mixed case twice: as random base64, and as typed text, by the odds of each kind of character and each pair of letters. It took the line for a key unless typing was cheaper by some margin. The trial had 200,000 keys, and 20,000 generated headings of that length, with three words in ten an abbreviation such as `GCP` or `k8s`.

| Margin | Keys still skipped | More headings that became keys |
| --- | --- | --- |
| 0 bits | 179 | 84 |
| 4 bits | 50 | 457 |
| 8 bits | 10 | 1,434 |
| 12 bits | 2 | 3,481 |

A heading that opens the gateway is worse than a key that is refused and logged, so the rule was not kept. None can be exact: `StandardGCPK8sUK` is a heading, and also the base64 of 12 bytes.

**Why such a key cannot be taken bare.** Every word of 16 letters and digits is the base64 of some 12 bytes. So two users can write the same file, one meaning a heading and the other a key. A gateway can do three things with that line. Taking it opens the first user's gateway to a word that can be guessed. Refusing the file stops a file that 4184008 documents as valid, and that must go on opening. Skipping it is what is left. Only more input can tell the two users apart, and `name=`, `weight=` or `tier=` is that input.
