# The loss of a shared sidecar repeated steps, or failed the request

**Found by** a model tester.

**How it showed.** Two gateways shared one sidecar, which was killed under a parsed chat through the proxy. When it came back after 12 s, a healthy stage ran 66 positions twice. After 40 s, the request had failed. A plain stream at a gateway survived both.

**Cause.** A resumable stream was cut after 2 s without a parser, though no gateway had one.

**Fix.** A stream is not cut while it is known to have nowhere to go. Its gateway reads the pulses of some peers, twice a second. If they answer and none serves, the stream waits as a plain one does, for up to two minutes.

**Test.** `TestAReplyWithNowhereToMoveWaitsForItsEngine` and `TestAStreamIsStrandedOnlyWhileNoPeerServes`.

**Cost.** A cut can come 0.7 s later, if peers are silent. A gateway that reaches no peer still cuts, since its client may reach one.

**What was rejected.** Accepting resumes with no parser would hold a stream at a broken gateway while another was sound.
