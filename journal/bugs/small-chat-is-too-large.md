# A small chat with a penalty was refused as too large

**Found by** a model tester (`reproduced`).

**How it showed.** "Hello" with `frequency_penalty` got 400 at `--memory 8MiB`.

**Cause.** Any field reserved 2 KiB of notes for each token that the request might get.

**Fix.** Penalties, biases, tools and formats reserve none. `logprobs` and a model's own fields still do.

**Test.** `TestOnlyFieldsThatMayGiveNotesGetRoomForThem`.

**Cost.** A model that returns notes for one of those fields has them counted only as they come.
