# The live page doubled, merged and misdated incidents

**Found by** model testers (reports "page" and "operator").

**How it showed.**
- A kill beside a freeze was told twice, once with the other's cause and wait.
- Three crashes of one name were one incident.
- The loss of a stage's last holder was told again when its streams finally moved.
- A crash in an outage of the directory had the outage's end and its wait.
- A gateway's crash was two incidents, with its streams cut twice.
- A stage's crash was forgotten if the only gateway died 300 ms later.

**Cause.** Events knew a process by its name alone, and were joined if they came within 2 s. But one failure is seen at times up to half a minute apart: when the link closes, when the lease ends, when streams move. And a loss was dated by the directory, which hears last and knows no cause.

**Fix.** Events carry the epoch, and are joined by that. A gateway looks at its stages five times a second, and a loss takes the time and the kind of trouble that it first saw. Processes share an event only if they failed in the same way at about the same time. A wait that began with no lease is the outage's. Events reach the chronicle within 100 ms, where they waited for the next second, and an exit that moved no stream is saved as soon as it is seen. Stored events, which have no epoch, are joined by time as before.

**Test.** `page_incidents_test.go` in `test/e2e`, on real clusters, and `losses_test.go` in the chronicle. The 300 ms of the last shape were checked on a real cluster only, since they are a race.

**Cost.** Five looks a second at the gateway's list of stages.

**What did not work.** Splitting a loss by the failovers of its stages was considered. It would have made two incidents of a host with some idle stages. The latest reason for a stage cannot be used either: once its lease has ended, a gateway says "it exited" of a frozen one too.
