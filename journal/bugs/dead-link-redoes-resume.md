# A resume over a dead link ran steps again

**Found by** the simulator, as seed 5026236. Two resets at a stage left its link to the next dead for about a second, just as a stream was resumed.

**How it showed.** The next stage was healthy, and had outputs that the client had missed. It was given up, and its heir computed them again. The tokens were right.

**Cause.** A binding that was taken over releases an output only once the same input has come again. Over a dead link none comes, so the gateway gave the binding up.

**Fix.** Such a binding needs only its inputs' checksums. Once it reports the link, it asks for those by way of the gateway, in a `Detour`. The gateway gives up neither end while the reader has inputs to confirm, and moves it afterwards as for any dead link.

**Test.** `TestAResumeOverADeadLinkRedoesNoStep`, for links that are dead in either direction and for holders that have none.

**Cost.** One more kind of message. While a link is dead, each token that is released again passes the gateway once more.

**What was not tried.** Releasing the outputs unchecked could [join two forks](resume-joins-two-answers.md).
