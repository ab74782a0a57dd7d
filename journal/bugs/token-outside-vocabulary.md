# The text `[PAD]` killed a gateway's engine

**Found by** a model tester (report "engines").

**How it showed.** One prompt had the engine killed and restarted twice, and other people's chats failed.

**Cause.** The tokenizer knew a token that the weights have no row for. The gateway took such a token for a broken engine, and tried the prompt again.

**Fix.** It refuses the prompt with a 400, for engines in any language.

**Test.** `TestATokenizersRefusalIsNoLoss` in `model/external`. It demanded the engine's loss, and now demands a refusal.

**Cost.** None.
