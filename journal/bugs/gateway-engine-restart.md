# The restart of a gateway's engine failed chats, and its probes did not tell

**Found by** two model testers (reports "clients" and "engines").

**How it showed.** Chats with a parser failed if the engine was a sidecar, or took over 10 s to start. While it stayed down, `/ready` gave 200. A prompt that ended an engine was given to the next one too.

**Cause.** Every call was tried exactly twice, with one attempt to connect in between. The probes knew nothing of the tokenizer.

**Fix.** A parser waits as long as an engine may take to start, unless its stream can go on elsewhere. The probes and the pulse fail while the engine is down, and start it again. A prompt is sent again only if the socket shows that the engine never read it. One that ends two engines, with no success in between, is refused for 10 minutes.

**Tests.** `TestAParserOutlastsARestart`, `TestAGatewayWithNoTokenizerIsNotReady`, `TestAPromptThatEndsAnEngineIsNotReplayed` and `TestAReplyThatEndsEnginesFailsAlone`.

**Cost.** An innocent prompt that the engine had when it died gets 503.

**What did not work.** A reset of the socket alone does not show an unread request, since the engine's own workers may keep the socket open. The kernel's count of unread bytes does.
