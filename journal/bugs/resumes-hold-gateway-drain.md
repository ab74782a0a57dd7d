# Other gateways' streams kept a draining gateway running

**Found by** the referee, in the scenes `smooth` and `crowded` of seed 7711.

**How it showed.** A gateway was still running 45 s after SIGTERM, with streams that had begun long after that.

**Cause.** So that streams survive when all gateways stop, a draining one took every signed resume. Some of the referee's clients change gateways in mid-stream, so new streams kept arriving by way of the other gateway.

**Fix.** A draining gateway notes the completions that it has, and takes only those back. It takes any other only if the directory lists no open gateway, when no new streams can begin.

**Test.** `TestADrainingGatewayLeavesAnothersStreamToOneThatServes`.

**Cost.** If the only open gateway dies, a draining one refuses its streams until its lease has ended.

**Wrong guess.** That the gateway was waiting its 60 s for a slow reader. The clients' record showed it accepting resumes to the end.
