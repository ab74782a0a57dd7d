# After a gateway's death, its streams wait in line for another's tokenizer (open for clients that resend text)

**Found by** a model developer, in a model tester's case for another bug.

**How it shows.** One of two gateways is killed under 1,000 chats of 15 KB, through the proxy. The engine tokenizes a megabyte a second. Every chat completes with the right text, but the last waits 16.9 s for its next token.

**Cause.** A resume is tokenized again from its text, and a gateway gives all prompts of up to 64 KiB to one engine process, one at a time. Models that are written in Go do not use that line.

**Fix.** Such a gateway begins a stream with the prompt's tokens, if its client asks. The proxy and the Go client do, and resume with those in place of the text. The cursor covers the tokens, so others are refused. If a gateway rejects them, as one of a027db7 does, the text is sent. In the same case the longest wait fell from 16.5 s to 0.3 s.

**Tests.** `TestAResumeIsNotTokenizedAgain`, `TestAPackedPromptServesOnlyItsOwnCursor` and `TestAResumeWhoseTokensAreRejectedBringsItsText`.

**Cost.** With an `--engine`, each such stream carries its prompt back, at up to 4 bytes a token for the usual vocabularies, and the proxy keeps that beside the body.

**Still open.** A client that resumes with text waits as before, which `TestTheResumesOfALostGatewayAreTokenizedInTime` shows, marked as a known issue. A resume's parser still needs an engine. These were considered for text:

- Sharing resumes with the process for long prompts would halve the wait at best, and put them behind prompts that take seconds.
- More tokenizers, started when the line is long, come late if the engine takes seconds to start. Kept ready, each costs an engine's memory on every gateway. An engine behind a socket may not serve them in parallel.
- A cursor comes with every token, so it cannot carry the prompt. The stages' stored prompts cannot stand in, since they are found by their tokens.
