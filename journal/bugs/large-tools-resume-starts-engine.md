# A resume with large tools waited for an engine to start

**Found by** a model tester.

**How it showed.** A chat with 80 KB of tools lost its gateway. Its next token came after 8.6 s, with an engine that takes 8 s to start.

**Cause.** Inputs over 64 KiB go to a second tokenizer process, which starts on its first use.

**Fix.** A resume does not wait for that start. It begins the start, and uses the main process meanwhile.

**Test.** `TestAResumeDoesNotWaitForAProcessToStart`.

**Cost.** Until the second process runs, short prompts may wait behind long resumes.

**What was rejected.** Starting both processes with the gateway costs memory at every gateway, and fails again when one restarts.
