# After a gateway's death, its streams wait in line for another's tokenizer (open)

**Found by** a model developer, in a model tester's case for another bug.

**How it shows.** One of two gateways is killed under 1,000 chats of 15 KB, through the proxy. The engine tokenizes a megabyte a second. Every chat completes with the right text, but the last waits 16.9 s for its next token.

**Cause.** A resume is tokenized again from its text, and a gateway gives all prompts of up to 64 KiB to one engine process, one at a time. Models that are written in Go do not use that line.

**Test.** `TestTheResumesOfALostGatewayAreTokenizedInTime`, marked as a known issue.

**No fix was built.** These were considered:

- Sharing resumes with the process for long prompts would halve the wait at best, and put them behind prompts that take seconds.
- More tokenizers, started when the line is long, come late if the engine takes seconds to start. Kept ready, each costs an engine's memory on every gateway. An engine behind a socket may not serve them in parallel.
- A cursor that carried the prompt's tokens would need no tokenizer, but would grow with the prompt. The stages' stored prompts cannot stand in, since they are found by their tokens.
