# Through the proxy, a reply that hung the parser never ended

**Found by** a model tester.

**How it showed.** With two gateways, the chat was still open after 200 s and had hung 20 engines, each holding up other chats for 10 s. A prompt that crashed the tokenizer ended that of every gateway in turn.

**Cause.** A stream that can move waits 2 s for an engine, and a hang takes 10 s to notice. So it was always cut after one loss, and the next gateway counted from 0. The proxy's patience counted only silence, and a gateway sends comments while it waits. After a 503 the proxy tried every gateway that served.

**Fix.** The 2 s start again after a loss under the reply's own call, so the second engine is tried where the first is remembered. From the fourth cut with no token, a connection's whole life counts against the proxy's patience. A new request stops at its second `no_tokenizer`.

**Test.** `TestAReplyThatEndsEnginesSlowlyIsNotPassedOn`, `TestAStreamThatEveryGatewayCutsBeforeATokenEnds` and `TestAPromptThatEndsTokenizersIsNotTakenToEveryGateway`.

**Cost.** A request can get 503 although a third gateway serves, if two have lost their tokenizers since their last pulse.

**What did not work.** Counting every connection's life from the first cut would fail a long prompt that meets two unrelated losses of gateways.

**Another model tester** gave gateways an engine that takes 8 s to start, and no second copy yet. The reply then ended the tokenizer of each of four. A resume that loses an engine in its own call now waits for the next (`TestAResumedReplyThatEndsAnEngineWaitsForTheNext`), so one reply ends at most three engines of two gateways. The tester's script demands two, and still fails. Making every stream wait would hold an innocent one for 2 minutes when a sidecar is down.
