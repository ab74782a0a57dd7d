# A stop string that is a special token was ignored

**Found by** a model tester (report "formats").

**How it showed.** With `stop: ["<|im_end|>"]` the model went on to invent the user's next turn.

**Cause.** Stop strings were matched on spelt text, and a special token spells nothing.

**Fix.** The gateway encodes each stop string between two letters. If it is one token with no text, the reply ends at that token. If it joins such a token with more, it gets a 400, unless that token ends the text anyway.

**Test.** `TestAStopStringMayBeASpecialToken` in `openai`.

**Cost.** One call to the tokenizer for each stop string. Not measured.

**What did not work.** Giving special tokens a hidden spelling would also match mixed strings. But a parser holds text back, so the hidden bytes would come out of order.
