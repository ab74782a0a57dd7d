# Placeholders in the key file were working keys

**Found by** a model tester.

**How it showed.** `xxxxxx`, `sk-xxxxxxxx`, sixteen zeroes, `B2BCustomers2027Q1` and `Uzytkownicy` each opened the gateway.

**Cause.** A bare line was a key if it "looked random", judged by pairs of letters that are rare in English, and with no least length. [The first such guess](heading-is-a-key.md) had let headings in too.

**Fix.** A bare line is a key only if it has one of four forms that the manual lists. They count characters, and know no language. Anything else needs a setting such as `name=`.

**Test.** `TestPlaceholdersAndTitlesAreNoKeysAndNoFaults`, and `TestGeneratedKeysNeedNoSetting` for the other direction.

**Cost.** Some bare keys that worked now need `name=`: short ones, and those of small letters alone. The log names their lines. Text that is typed in a key's form is still a key, such as `0123456789abcdef` or exactly 26 capitals.

**What was rejected.**

- Hexadecimal alone is the plainest rule, but would shut out every key from `openssl rand -base64 32` or Python's `token_urlsafe` at an upgrade.
- A least length with several different characters takes `CustomerSupportEngineeringTeamKeys`.
- Asking base32 for a digit would skip one generated key in 220.
