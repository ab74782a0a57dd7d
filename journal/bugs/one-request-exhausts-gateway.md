# One key's request exhausted a gateway, or held up the others

**Found by** model testers (reports "guards" and "engines").

**How it showed.** A schema of 240 KB took a gateway past 2 GiB, and two others kept every large request waiting. 600 responses whose tools were mostly white space took 2 GiB. The number `5e-324`, many times over, stalled streams for 12 s. A panic in a tokenizer ended the gateway.

**Cause.** `fake` parsed a schema's part again for each use, and kept each copy. A response kept its raw tools to repeat them. Fields were respelt, number by number, before their size was checked. One key could hold both turns at parsing, and small bodies took none. Tokens are spelt in a goroutine that all streams share, with no recover.

**Fix.** A schema is read once, and what it may spell is bounded. Fields lose their white space and meet their limit before anything reads their numbers, also those that a response repeats. A key has one turn of two, and small bodies take turns for their fields. A bias with an exponent of three digits is refused, since stages would read it too, and `fake` shortens such a bound. A panic while a reply is read fails that request. Numbers inside tools and template arguments are no longer respelt, which also gives the model `1.0` where the client wrote that.

**Test.** `TestASchemaCostsItsSizeOnce`, `TestAReplyKeepsLittleOfItsRequest`, and those of `openai/costs_test.go`.

**Cost.** One key of several parses its large bodies on one core, and not two. A stream whose tools have a number such as `1.0` cannot resume between this release and the last, since its prompt differs.

**What did not work.** A turn for the whole of every small request was rejected. It would be held while an external tokenizer works, and would put a key's resumes behind its own flood.
