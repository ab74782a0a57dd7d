# Replacing an API key moved its requests off the bill

**Found by** a model tester.

**How it showed.** A name got a new secret while its streams ran, and a gateway drained. The resumed streams were billed to `key-08de7007`, which no file listed, and fell from the priority tier in mid-reply.

**Cause.** A removed key got a blank account for its resumes, and the sum took the key of the furthest line.

**Fix.** A request keeps the payer and the tier with which it was accepted. The tier comes from its signed cursor. A gateway remembers the keys from before the last change. If it does not know the key even so, its line says `key_unknown`, and the sum takes the name from another line.

**Test.** `TestAResumeUnderARemovedKeyKeepsItsNameAndTier` and `TestALineThatKnewItsKeyNamesThePayer`.

**Cost.** One optional field in the records.

**What was rejected.** Memory alone fails at a gateway that started after the change. The mark alone fails if the first gateway is killed before it has saved a line. A name in the cursor would be sent with every token.
