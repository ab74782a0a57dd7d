# A heading of 26 capitals was a working key (partly open)

**Found by** a model tester, who was checking [the stated forms](placeholder-becomes-key.md).

**How it showed.** `PASTEYOURPRODUCTIONKEYHERE` opened the gateway. So did `PRODUCTIONCUSTOMERAPIKEYS=` and `K8s-E2E-B2B-EU1-US2-Q1-2027-V2-GPU8-A100`.

**Cause.** Any words are also base32 or base64. The rules that told them apart were still guesses.

**Fix.** Those rules are gone. A bare key has hexadecimal or a UUID, which the manual has always advised, or is 26 characters of base32 with a digit.

**Test.** `TestPlaceholdersAndTitlesAreNoKeysAndNoFaults` failed for those three lines.

**Cost.** Bare keys in base64 now need `name=`, and so does one in 220 from Go's `rand.Text`. The log names their lines. Text that is typed in a key's form is still a key, such as `0123456789abcdef` or `B2BCUSTOMERSPRODUCTIONKEYS`.

**The other option** is fd32f771, which takes only hexadecimal and UUIDs. It is plainer, and ends the last example. But it stops every program that writes a key from `rand.Text`, as all earlier versions of the referee do.
