# Log-probabilities were merged, and a chat never ended for the Go SDK

**Found by** model testers (report "formats", and a trial of the SDKs).

**How it showed.** A completion's five likeliest tokens, all parts of characters, came as one entry with another token's value. `JustFinishedContent` of OpenAI's Go SDK never fired.

**Cause.** The older form keys tokens by text, and every part of a character was U+FFFD. The last chunk had an empty `content`, which that SDK takes for more to come.

**Fix.** Such a token is spelt `bytes:\xe6`, and of tokens that are spelt alike the chosen one is kept. An ending with nothing in it has `"delta":{}`.

**Test.** `TestATokensOwnLogprobIsUnderItsText` and `TestAChatEndsWithAnEmptyDelta`.

**Cost.** A client must allow for a last delta with no `content`, as with OpenAI.

**What did not work.** At first an ending that carried held-back text kept its `content`, because a chunk of its own would lose that text in the last release's Go client, which keeps only the chunk with the reason. But that client always asks for a resumable stream, and OpenAI's SDKs do not. So the last hop, gateway or proxy, now splits the ending of any other stream (`TestAnEndingWithHeldTextHasNoContent`, `TestAnEndingWithHeldTextIsTheGateways`). Putting the text on the last token's chunk cannot work: a reply that ends by itself learns that one step later.
