# A packed resume waited for the engine to check its fields

**Found by** a model developer, in [the fix for stop strings](packed-resume-needs-tokenizer.md).

**How it showed.** A resume by `packed_prompt` that had a field of the model's own, such as a penalty, still called the gateway's engine. So it waited if that hung.

**Cause.** Fields were checked while the body was read, before anyone knew that the cursor covered them.

**Fix.** With a packed prompt, that check waits until the request is read. It is left out if the cursor is signed, recent and covers this very request, whose fields have then passed before. Any other is checked as ever, and before a parser is opened.

**Not chosen.** Going by the cursor's pass, which needs no body, would let any fields through with a good cursor. Checking after the parser is opened would give that unchecked fields.

**Test.** `TestOnlyTheFieldsThatItsCursorCoversSpareAPackedResumeTheEngine`, which counted a call without the fix.

**Cost.** Such a resume's prompt is hashed once or twice more.
