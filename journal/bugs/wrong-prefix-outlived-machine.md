# A wrong cached prefix outlived its machine

**Found by** a simulated run, after reading how convictions reach cached state.

**How it showed.** A machine computed a prompt wrongly and died before a check. Its standby had cached the prompt. All 12 requests that shared it in the next 12 minutes got wrong answers.

**Cause.** Each use renews a prefix. Only a conviction ended one early, and a holder that has left cannot be convicted.

**Fix.** Every two minutes a gateway notes which makers of reused state are no longer listed, and names them to that stage's holders at its next sweep. Those forget such prefixes, and do not cache them again from streams that still run.

**Tests.** Those in `internal/verify/sim/departed_test.go`.

**Cost.** Nothing while a prefix's makers stay. After a loss or a drain, each prefix from that holder that is still in use is computed once more. That was not measured with long conversations under load. Answers can still be wrong for four minutes of use.

**Rejected by reasoning.** Forgetting at once would add prefills to a failover, and undo a drain's handover. An age limit would make every long conversation that has moved pay on a healthy fleet. Merely not renewing would cache no new turn of such a conversation until its first had expired.
