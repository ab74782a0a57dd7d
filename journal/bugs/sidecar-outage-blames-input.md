# One pause of a sidecar barred an application's fields for 10 minutes

**Found by** a model tester (finds "ops2-paused-sidecar-bars-fields" and "ops2-paused-sidecar-fails-chats").

**How it showed.** A gateway's `unix:` engine was paused for 23 s. Afterwards every request and resume with the application's usual `response_format` got 400, "it has ended the tokenizer twice". A running chat with a parser failed with the same words. The first was new, and came with the rule that refuses an input which ends two engines.

**Cause.** That rule took each connection for an engine. A gateway has up to three, and with a sidecar they all lead to one process, so one outage timed the same input out twice. The first call of a request checks its fields, which all of an application's requests share.

**Fix.** An engine must answer a harmless call before it is given an input with a loss against it, and losing that call blames nothing. Calls that overlap count as one loss.

**Tests.** `TestOneOutageBarsNoInput` and `TestOneOutageFailsNoReply`.

**Cost.** One more short call for an input that an engine was lost under.
