# Accepted streams waited behind new prompts for a gateway's engine

**Found by** two model testers (reports "clients" and "engines").

**How it showed.** With an engine that tokenizes a megabyte a second, a burst of new chats ended every running stream that had a parser. After a gateway's death, two thirds of 1,000 resumes were lost. Chats of 20 KB waited 3 s for prompts of 3 MB.

**Cause.** Prompts and parsers shared one mutex, with no bound or order, and a request that had left kept its place. A stream sent no comments while it waited there, so the proxy hung up and joined the line again. A large body also kept its turn at parsing while it waited.

**Fix.** Each engine process has a line: running parsers, then resumes, then new requests, with API keys taking turns. It follows each request's context, and refuses with 429. Parsers get a process of their own. Comments go on during a parser's call, and a body gives up its turn while it waits.

**Tests.** `TestTheLinePutsAcceptedWorkFirstAndLetsClientsTakeTurns`, `TestTheLineIsBounded`, `TestAParserDoesNotWaitForAPrompt`, `TestABusyTokenizerRefusesOnlyNewRequests`, `TestAStreamThatWaitsForItsParserSendsComments` and `TestALargeBodyHoldsNoTurnWhileItWaitsForTheTokenizer`.

**Cost.** A gateway whose replies have parsers runs one more copy of the engine. A prompt that would wait over 4 s gets 429.

**Still slow.** A resume is tokenized again, so the last of a crowd waits for all of them: 15 s for 1,000 chats of 15 KB.
