# A cordon missed a reply in the kernel

**How it showed.** A model tester switched a host off at "has no work", and cut a slow stream with up to 68 kB unsent.

**Cause.** A written reply became work again only at a look, and the command had its answer before the first.

**Fix.** A reply is work from its start until a look finds it sent, or its connection closes. Closing looks too.

**Test.** `TestAWrittenReplyIsWorkUntilItIsSeenToBeSent`.

**Cost.** A cordon of a gateway with idle clients takes one more round of 0.5 s.
