# Stop strings that survive a resume

**Problem.** Three rules pull against each other. Each token's event goes out at once, with one id and a cursor. Text that may begin a stop string must not be shown. And a client that resumes at another gateway brings only its token ids.

| Option | Verdict |
| --- | --- |
| Hold the whole event until the text is safe | Tokens come late and in bunches, and the ids of a matched stop are either lost or disagree with usage |
| Put the held bytes in the cursor | The cursor grows by up to 256 bytes on every event, and the gateway must trust or sign it |
| Send the event at once with only the safe text, and replay the seen ids on a resume | Chosen |

These were compared by argument, not timed. The held text depends only on the tokens, so the replay restores it exactly. The same rule covers half a UTF-8 character. The test cuts each reply after each token, resumes at another gateway and compares bytes.

**One wrinkle.** The finish chunk has no cursor, so a cut between it and `[DONE]` sends it twice. Held text therefore goes with the last token whenever that is known to be the last. After an end-of-text token it cannot be known, so the finish chunk carries the text, and the Go client keeps it only once `[DONE]` follows.

**Cost.** The front ends a generation at a stop string by cancelling it, so traces and metrics count it as cancelled.

A resume of an answer that has stopped [ends at the same token](bugs/resume-of-stopped-stream-rebuilds.md).
