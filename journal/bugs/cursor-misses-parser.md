# A cursor did not cover the model's parser

**Found by** a model tester, by reading (report "clients").

**How it showed.** In a test, a gateway whose model parses every chat took the resume of one whose model does not, under the same settings. The rest of the answer could then come as reasoning.

**Cause.** The cursor covered how tokens are spelt, and not whether a parser sorts them.

**Fix.** It covers whether there is a parser that no field asked for. Those that a field asks for follow from the request.

**Test.** `TestAResumeNeedsAGatewayThatReadsTheReplyAlike`.

**Cost.** A plain chat of a model that reasons by default cannot resume between this release and the last.

**What did not work.** Marking every parsed stream would have voided the cursors of all streams with tools during an upgrade. A parser that merely sorts differently is still not noticed, so its model must change its settings.
