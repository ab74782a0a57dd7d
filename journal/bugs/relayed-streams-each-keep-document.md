# Relayed streams of one document each count it (open)

**Found by** a model developer, who made streams share a document's memory.

**How it shows.** Four streams of one document that run in another cell take four times its size of their key's memory. In their own cell they take it once. So a key gets 429 sooner.

**Cause.** The charge is true. A gateway keeps the whole prompt of each stream that it relays, to send it again if the stream's owner is lost.

**Why it is open.** No fix was built. Sharing the stored copies is not enough: after a loss, all prompts are put on a link at once, so each is in memory again, and a link is reset beyond 256 MiB. The charge is what bounds that. A fix needs a message that names a prefix which the other gateway has had, or else paced resumes, which would cost their 5 s.

**Test.** `TestRelayedStreamsPayForTheirOwnPrompts` shows it. It also fails if the copies are not charged.
