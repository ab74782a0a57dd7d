# The Go client merged different cache salts

**Found by** a model tester.

**How it showed.** Two customers' salts were their numbers as four bytes. The second found the first's prompt cached.

**Cause.** `json.Marshal` turns each byte that is not UTF-8 into U+FFFD. It changed prompts and stop strings too. The gateway had the same fault in the other direction: it decoded every lone half of a surrogate pair to U+FFFD, and Python spells stray bytes in that way.

**Fix.** Text is sent as it is, or refused. The client's error names the field. A gateway answers 400 to such a salt. It still takes such halves in a prompt, since JavaScript makes them when it cuts a string.

**Test.** `TestTextThatIsNotUTF8IsAnErrorAndIsNotChanged` and `TestASaltThatWouldMergeWithOthersIsRefused`.

**Cost.** One scan of each body in the client.

**What was rejected.** Encoding a binary salt for the caller could collide with another caller's text. The strict encoder only checks, since it does not know the standard library's `json.Number`, which `Fields` may hold.

**A second shape,** which a model tester found: with `GOEXPERIMENT=jsonv2` the encoder writes U+FFFD unescaped, so the check looks for both spellings.
