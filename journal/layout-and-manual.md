# Folders by part, and a manual by task

## The folders

At 4184008 packages were grouped by kind of code: protocol, policy, runtime. A gateway was spread over the root and four packages in two folders, and `internal/runtime` held 13 packages that had nothing in common. They are now grouped by the part of the system: `endpoint`, `internal/gateway`, `internal/stage` and so on.

The old layout did show one thing, the line between safety and policy. That is now drawn inside each part, as `owner` beside `steer`, and the design says so.

Audit events moved from the checker into `internal/record`, so that `endpoint` no longer imports the checker. The file format stayed with the checker, so the root package still imports it. `endpoint/node` and `endpoint/link` have public paths, but their signatures still use internal types, so they are not yet an API for others.

## The manual

The README had 2,651 words, two thirds of them a table of known issues. The manual had 23,000, and a reader needed 44 of the project's own terms. No page said how to do a task.

Now the README is under 900 words, guides by task come first, and the design defines its terms in one table. Thresholds that explain what an operator sees moved to two reference pages, `detection.md` and `capacity.md`.

A guide must be followed to the letter by someone else. The first guide to changing the directory's members updated the nodes' `--directory` last. Followed on a real cluster, that left the nodes with no member to reach, and failed every stream.

The release archive had 29 dead links. Shipping the whole source would have mended them, but an operator has no use for it. So the manual links only to what is shipped, and names source files in plain text. `test/manual` reads the shipped list from the Makefile, and checks every link and anchor.

## Checking it against the program

Names in the manual were searched for in the source, its figures were compared with a list of all constants, and the local guides were run from a release archive. The constants agreed, but for one wait that had been removed. The other errors showed only in use, or in the code around a constant:

| The manual said | In fact |
| --- | --- |
| `baton_gateway_refused_total` shows what is short | Its only reasons are `overloaded` and `no_live_stage`. The cause is in the 429's message alone |
| A client that resumes keeps each token's id | It gets none without `return_token_ids` |
| A fleet divides at 320 stages and six gateways, into cells of up to 319 | It also needs 32 replicas, and few gateways make larger cells |
| `free-names` takes `--dir` | It refuses a local cluster |
| Give stages a `--store` | They have one by default |

## Why it is not half as long

The aim was 11,500 words. By `wc -w`, which counts a table's bars too, the README and `docs/` have about 25,400 without the pages of old releases. At 4184008 they had 25,700, with no guides, and before cells, tiers, usage, cordons, the chart and calls.

| Part | Words | Why it stays |
| --- | --: | --- |
| The README and the guides | 6,800 | An operator follows these |
| The design, and one failover | 1,900 | They explain what a trace shows |
| Guarantees and known issues | 2,600 | Without an exception, a promise would be false |
| Reference for operators and clients | 6,700 | Fields, errors and limits that programs rely on, and that `--help` does not give |
| Reference for those who write engines or services | 4,200 | A wire format and three APIs |
| Measurements, and how to test | 3,100 | A figure needs its command and hardware |

Deploying, rolling out a model and explaining a failover take five pages, of 4,100 words with the README.

What could go without loss was small: lists that repeat `--help` or a metric's `HELP` line, and thresholds that stand beside their constants. Reaching the aim would take all of the reference and the measurements. Shortening sentences instead is what made the riddles of 4184008.

The pages of old releases went from 6,700 words to 4,300. Their upgrade steps are whole. Their lists of fixes described mechanisms that are gone, so they are now summaries.
