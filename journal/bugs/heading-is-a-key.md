# A heading in the key file was a working key

**Found by** a model tester (reports "guards" and "reproduced").

**How it showed.** `Bearer Infrastructure` opened a gateway whose file had that heading. So did `Bearer Staging`, once the key below that heading had been taken out.

**Cause.** A line was a key unless it looked like a heading, which meant a short word that was underlined or stood above a random key. So long words were keys, and a line's meaning changed with its neighbours.

**Fix.** The burden is the other way round, and each line is judged alone: a bare line is a key only if it looks random.

**Test.** `TestHeadingsAndRulesAreNotKeys`, and `TestGeneratedKeysNeedNoSetting` for the other direction.

**Cost.** A key such as `secret` needs `name=`. So may a short random one, by chance. The log names the line.

**A second model tester** found that the first rule took any three letters in a row for a word. It refused every key of 32 lower-case letters, and 11% of those from `openssl rand -base64 12`. Pairs of letters that are rare in English now count too, if a third of all pairs are. In a trial of the rule with 10,000 of each, it refused 0.5% and 1% of those keys, and took 0.1% of headings of four random words for keys. Counting rare pairs with no such share took 3% of the headings. No rule parts the two completely, so the log names each skipped line.

**What did not work.** Keeping a lone word as a key was considered, since small tests use one. But that file is the same as a heading whose last key was revoked. Refusing every file with a heading was rejected too: a refused reload keeps the old keys, so it would undo a revocation.
