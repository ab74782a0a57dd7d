# A resume that was passed on waited for ever for a frozen gateway

**Found by** a model tester, in [an earlier fix](upgrade-strands-resumes.md).

**How it showed.** In an upgrade, an old gateway froze while resumes that a new one had passed on waited for its tokenizer. Up to 19 of 30 streams got no token and no error.

**Cause.** The gateway in between checked the other's pulse once, and then waited with no limit. Meanwhile its own pulse told the proxy that it was working on them. A reply that froze midway was held too, until the client left.

**Fix.** It listens to the pulse for as long as it has a resume there. After 0.7 s without one, an unanswered resume goes to the next gateway. A reply is cut when it and the pulse have been silent for 2.5 s.

**Tests.** `TestAResumeDoesNotWaitForAGatewayThatFreezesUnderIt` and `TestResumesThatArePassedOnShareOnePulse`.

**Cost.** One more connection to each such gateway. One for each resume would have passed the limit on listeners.
