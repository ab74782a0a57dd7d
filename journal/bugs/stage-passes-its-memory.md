# A stage took up to 2.7 times its memory

**Found by** two model testers (`state` and `guards`).

**How it showed.** Short requests with large state, standbys with large fields, and long `logit_bias` tables each took a stage far over `--memory`.

**Cause.** Blocks of 128 positions were counted by the position. A standby in the store claimed nothing for its fields and notes. Admission left fields out, and nobody counted what an engine decodes from them.

**Fix.** `wire/sizes.go` has the sizes that gateways and stages both use. A request counts for at least three quarters of its blocks, and fields three times while they are in an engine. Every binding claims its fields and notes. The fake model keeps only the banned tokens of a bias.

**Test.** `TestBlocksPassAReservationByAThirdAtMost` and `TestTheFieldsOfStandbysCountAsMemory`.

**Cost.** Fewer short requests, and fewer with large fields, are accepted into the same memory.

**What failed.** Counting whole blocks refused work at 0.8 of the capacity in `TestOverloadKeepsGoodputAndSpeed`. Three quarters is within the 1.5 times that a process may take, and changes nothing from 384 positions on.

## Fields that decode to many times their text

A third model tester gave a Python engine 100 ordinary tools in each chat, and the stage and its engine took 1.9 times `--memory`; with a long `logit_bias`, 2.7 times. The first fix had allowed twice the text, and made only `fake` fit that. Maps of small values take 4 to 22 times their text, in Go too.

`DecodedBytes` now also counts objects and values (`TestFieldsAreChargedWhatTheyDecodeTo`). The cost is that fewer such requests fit the same memory: 69 against 225 of those chats, which then took 0.6 times the limit.

Decoding a member only when it is read was considered. But then `Sampling.fields` is no `dict`, which breaks an engine that passes it to `json.dumps`, and it does nothing for an engine that keeps what it has read.
