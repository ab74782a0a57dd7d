# `cordon`, `drain --host` and `share` reported what was not so

**How it showed.** A model tester cut one gateway off from the directory. It served on as a guest, and all three commands succeeded without it: 21 of 74 requests ran on the cordoned host, and switching a drained host off cut 10 streams. Another saw "has no work" while a slow reader had 234 of 8,000 tokens.

**Cause.** The commands asked only listed gateways, or nobody, and controls travelled only through the directory. Work meant generations, which never wait for their clients.

**Fix.** A command asks every listed process, and then whoever those name: a stage its connected gateways, and a gateway its guests. The question carries the controls, so an answer means that they are obeyed. Silence for 15 s is an error. A gateway with no directory also trades controls with another every 400 ms, which covers one that was between two names. A reply is work until it is written, for drains by name too.

**A wrong guess.** The first design required an answer from every gateway that a stage had a connection with. A vanished machine's idle connection lasts for minutes, and would have failed the very cordon that its loss calls for. All are asked, but only one that has proved its lease must answer.

**What the fix broke.** A server looked for slow readers only in its shutdown, which now began after their replies were written. So it closed its port while HAProxy still held half of one, and HAProxy cut it. It now looks throughout a drain or a cordon, and a slow reader's reply is work until that client closes.

**Tests.** `TestACordonFindsAnUnlistedGatewayAndWaitsForItsReplies` and `TestADrainLastsUntilASlowClientHasReadAll`.

**Cost.** A command dials each stage two or three times, and gives up in an outage that it used to wait out. A draining gateway keeps its name until its replies are sent.
