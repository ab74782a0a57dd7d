# A manual by reader

The manual had 38,200 words in 39 pages, and the aim was 22,000. [Trimming sentences](thresholds-that-left-the-manual.md) had gained 1,000, and tends to make riddles. Read from the start, its trouble was repetition. One failover was told in four places, the book of answers in three, and an engine's interface in five. A newcomer met eleven pages under "look things up", most of which explained the code.

## What was done

Each passage was given to one reader: an operator, a client's author, an engine's author, or someone who changes baton. The last has the source, so that text left the manual.

| Pages that went | Where their facts are |
| --- | --- |
| `failover`, `cells` | The design has one failover as its worked example, and three paragraphs on cells. The rules of cells and relays are in their packages' comments |
| `detection`, `bad-requests` | The guarantees have the times and errors that users see. The rules are in the comments of `health` and `blame` |
| `directory`, `guides/tiers` | The guides to deploying, repairing and overload |
| `extending`, `python` | One page for engines in any language. Their tables repeated `go doc` and the docstrings, field by field |
| `commands`, `load-testing`, most of `testing` | Each command's `--help`, which a release archive has too, and `test/README.md` |

The headers that only the proxy sends are in `openai/README.md`, and the method of the comparison in `bench/serving/README.md`.

| | Words, by `wc -w` |
| --- | --: |
| Before | 38,200 |
| Deleted, as said elsewhere already | 3,500 |
| Moved to commands' help | 1,900 |
| Moved to package comments and docstrings | 1,600 |
| Moved to READMEs beside the code, and to an old release's page | 1,200 |
| After, in 29 pages | 30,000 |

To find what had been lost by accident, a script listed every old sentence that shared under a third of its three-word runs with the new text, wherever that was. Reading its list put back about 250 words. Among them was a promise: that service meshes between nodes are safe.

The referee excuses a failure only by quoting the manual. About half of its quotations had drifted, and two were of facts that no page had any more. Those are back. `test/manual` now compares them.

## Why it is not 22,000

| Part | Words |
| --- | --: |
| Known issues and measurements, with the comparison | 6,200 |
| Eleven guides, sizing, keys and load tests | 9,100 |
| The README, what is supported, the design and the guarantees | 6,000 |
| For clients: HTTP, the proxy and limits | 3,600 |
| For engines: two shipped ones, your own, the wire protocol and calls | 5,100 |

Table bars and other marks are 3,100 of those. The last 8,000 words could go only by moving whole references out of `docs/`, such as the engine protocol, the limits and the known issues. That would lower the count and help no reader, and the release archive would lose them. So the aim is missed.

The engine page keeps three figures of this table, for a Python engine that only copies. They are median microseconds on four busy cores, and runs differed by a third or more.

| Steps × bytes | 1 × 64 | 128 × 64 | 32 × 16 KiB | 128 × 16 KiB | 1,024 × 16 KiB | Export or import of 10 MiB |
| --- | --: | --: | --: | --: | --: | --: |
| Time | 51 | 165 | 172 | 403 | 5,870 | 2,100 or 1,970 |

## The README on a fresh clone

A model tester ran its commands as written, on clones of 74d45992 and ff9c695a.

| Commands | Result |
| --- | --- |
| Build, `up`, a stream, a kill, `move` and `trace` | Ready in 3 s. All 2,000 tokens came, and the longest gap was 37 ms. An earlier try at the lowest priority, with a load average near 300, took over 30 s to found its directory |
| The trained model on PyTorch, with a kill | 5.9 GB installed, and ready in 25 s with the download. The answer was the same as without the kill, byte for byte |
| `make gguf`, and a chat with SmolLM2-135M | Built in 12 minutes of CPU, and ready in 4 s |
| `go test -timeout 1h ./...` on two cores | **Three tests failed.** It took 50 minutes, and the simulator's package 37 of them |

Those two cores also ran other work, and the host's load average was 100 to 300. No run on two quiet cores was made, so the goal that this command passes there is not shown.

| Test | How it failed | Alone on two cores |
| --- | --- | --- |
| `TestAFloodHoldsUpNoRenewal` | A healthy holder lost its lease, [as before on shared cores](batching-claims.md#renewals-under-a-flood). A 6 GB install was writing to the disk | Passed 4 of 4, with 0.34 s of a lease left at the least |
| `TestLivePageFollowsAPromptThroughAKill` | The browser's three minutes ran out. The gateway logged a lack of CPU | Passed 1 of 1, in 41 s |
| `TestRollingRestartFailsNoRequest` | A stream resumed though its gateway was not seen to drain or lag. The cause was not found | Passed 1 of 1 |
