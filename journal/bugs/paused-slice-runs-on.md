# A paused prompt ran on, and other finds with tiers

60,000 fresh seeds of `make sim MODE=tiers` gave nine failures. Two ran steps twice.

## Fixed

- **A slice ran past a pause.** The first stage is told to stop at a position ahead of it if a later stage found more of the prompt stored. It checked that position only before a slice, so the slice could cross it. The owner then freed the generation with two steps under way. A slice now ends there. `TestAPausedPromptStopsInTheMiddleOfASlice` shows it.
- **A result was dropped with its reader,** which was `moved-reader-drops-result`. A reader answered a seal once it had accepted its inputs, and their source was then freed. It now answers once it has used them. If it hands back first, the source stays for its heir, as it already did for outputs that had not been sent.
- **A refill was lost.** Starting one can evict batch work, which then needs its own. That was added to a list which was being filtered. Seed 821049 stalled for this, and passed with this fix alone. It has no scripted test.
- **A refill was not fed.** A returning stream is sent nothing new until every stage is back. The owner then sent the rest to the first stage, but not to its refill. Seed 911962 showed it.
- **A search waited for an answer over a link that its own gateway had ended.** Only the random policy ends the link to a holder that is still listed. Seeds 4094, 707757 and 802406 showed it.

## A false alarm

The outside check reported two steps that ran twice while a host was drained from a full fleet. Both were the last position of a rebuild at the last stage, after a preemption. The gateway's record shows each token emitted from the first result, 520 ms and 80 ms before that. The checker had gone by later decodings of the same tokens, which were not this stream's emissions.

## Left as they were

[A later search](../fresh-seeds.md) took these up.

| Seed | What happens |
| --- | --- |
| 703227 | The drain of an only replica times out, as in `timed-out-drain-holds-successor` |
| 727157 | A request that needs 83% of a stage's 234 kB stalls beside the results of a dead gateway's batch work. The likely cause is that a log is freed in whole blocks |
| 816711 | A gateway stays cut off for minutes, and the run reaches the simulator's limit on events |
| 822060 | A request fails after five faults that break replicas. It was not traced |
| 11619 | A poisonous request ends five processes. It was not traced |
| 22460, on 3c1f2e6c | The random policy takes a resume's holder for lost. After a preemption the stream returns there, and computes one step whose result that holder had kept. A return does not search for results |
