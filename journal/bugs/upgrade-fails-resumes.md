# An upgrade ended resumable streams whose tools had a number such as 0.0

**Found by** a model tester.

**How it showed.** In an upgrade behind HAProxy, 5 or 6 of about 220 streams got 400 in mid-answer, which tells a client not to try again.

**Cause.** An old gateway handed them off, and the balancer sent their resumes to a new one. That keeps numbers as they were spelt, so its prompt differs and the cursor did not match. Nothing said that another gateway would take it.

**Fix.** A cursor of the last release that does not match gets 409, "resume at another gateway". With a client that does so, the tester's upgrade lost none of 194.

**Test.** `TestACursorOfTheLastReleaseGoesOnOrIsSentElsewhere`, with a cursor that a027db7 issued.

**Cost.** A client that resumes by itself must heed 409.

**What did not work.** The last release's comment says that its cursors list no standbys, so their length seemed to tell the releases apart. They do list them. The pass tells. A new version byte would have made old gateways refuse every new cursor, and going on with the old spelling would keep the old bug alive in new code.
