# A wait across a resume fired no alert

**How it showed.** A model tester killed a gateway together with a stage. The client waited 9.7 s in mid-stream, and nothing fired.

**Cause.** The new gateway took the resume's first new token for a first token, which has no promise.

**Fix.** A wait is between tokens once the client has had one anywhere. The histogram, the gauge and the live page's recoveries share that test.

The wait starts when the resume arrives. The cursor's time would add the client's detection, but also any pause of the client's own, and it comes from another clock.

**Test.** `TestTheWaitOfAResumeIsNoFirstTokens`.

**Cost.** `OnToken` no longer reports a first token for such a resume.
