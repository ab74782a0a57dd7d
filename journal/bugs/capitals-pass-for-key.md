# A heading in the form of a key was a working key (partly open)

**Found by** model testers, who were checking [the stated forms](placeholder-becomes-key.md).

**How it showed.** `PASTEYOURPRODUCTIONKEYHERE` opened the gateway. So did `PRODUCTIONCUSTOMERAPIKEYS=` and `K8s-E2E-B2B-EU1-US2-Q1-2027-V2-GPU8-A100`. After a first fix, `Tenant-` with a UUID still did.

**Cause.** Any words are also base32 or base64. The rules that told them apart were still guesses. And a UUID or hexadecimal digits counted anywhere in a word.

**Fix.** Those rules are gone. A bare key is a UUID, ends in 16 hexadecimal digits, or is 26 characters of base32 with a digit. The manual has always advised the first two.

**Tests.** `TestPlaceholdersAndTitlesAreNoKeysAndNoFaults` failed for those lines. `TestAKeyInAnotherFormatIsAFaultAndNoHeading` keeps the error for a key in quotes or a table.

**Cost.** Bare keys in base64 now need `name=`. So do a UUID with a prefix, and one in 220 from Go's `rand.Text`. The log names their lines.

**Still open.** A heading that has exactly a key's form is a key: `B2BCUSTOMERSPRODUCTIONKEYS`, a tenant's bare UUID, or `Account-4821907765530412`. Each could also have come from a generator, so only a guess could tell it from a key that must keep working. Demanding `name=` on every line would end this, and stop every file that was made as the manual said.

**The other options.** fd32f771 takes only hexadecimal and UUIDs, which ends the first of those. But it stops every program that writes a key from `rand.Text`, as all earlier versions of the referee do. Allowing no prefix before hexadecimal digits would end the last. That was not built, since `sk-` or a team's name before them is a common way to write a key.

**Since then,** the log names each bare line that may be a heading. The rest was weighed again, against the rule that a stored key file opens whole.

| Option | Why not |
| --- | --- |
| Demand two digits in base32 | Of the keys from `rand.Text` that work now, 2.7% have only one |
| Demand a letter among the hexadecimal digits | One key of 16 digits in 1,800 has none, and so has every decimal key |
| Judge a line by its neighbours | The manual's own example mixes named and bare keys |
| Accept only the doubtful lines that the gateway had before its upgrade | Programs that follow the manual write new ones at each start, as the referee does |

None of these helps with a tenant's UUID, which is the likeliest such heading: it is made by the same generator as a key.

**A last attempt** was allowed to break the manual's terms, if stored files still opened whole. That leaves nothing to change. A file whose only line is a UUID is a key file that ea9b975e's manual describes, and it is also the known test's input. One parser cannot take it for a key and for a heading.

| What else could tell them apart | Why not |
| --- | --- |
| A line that declares a new format, in which every key needs `name=` | Whoever writes that line would also write `#` |
| The file's date, or a note of the keys that the gateway had before | A stored file arrives with a new date, and on a machine with no note, whenever Kubernetes mounts it |
| Refuse to start until each doubtful line has `name=` or `#` | Nothing would pass in silence, but the stored file does not open. A reload could only drop working keys or keep the bug |
| A list of words, such as `PRODUCTION` | It would cost almost no real key. But it ends one heading at a time, and neither the UUID nor the account number |
