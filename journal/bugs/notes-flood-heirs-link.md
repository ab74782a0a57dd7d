# An inexact model's notes flooded the link to an heir

**Found by** a model tester of the core, on real processes.

**How it showed.** With 500 long answers with `logprobs` under way, one kill or drain of a first stage failed about 90% of a gateway's requests.

**Cause.** Each new binding was sent all of its stream's notes at once: 230 MB for one heir. A link ends at 128 MiB, so the healthy heir was given up, again and again. A stage gave a resume its notes in the same way.

**Fix.** Only a new note goes out with its token. Earlier ones follow as the link has room, after any history, and the newest first. A stage paces what it gives a resume too. A replay could outrun that, so the resume waits for a note that a stage has promised.

**Tests.** `TestAnHeirGetsEarlierNotesAtItsLinksPace` and `TestResumesGetTheirNotesAtTheLinksPace`. In the case, none of 504 requests fails, and the longest wait is 0.3 s.

**Cost.** An heir lacks the older notes until they have arrived. They matter only if the gateway and every other stage are lost in that time.

**Not built.** Sending only a recent tail. A gateway cannot know how much its client has missed.
