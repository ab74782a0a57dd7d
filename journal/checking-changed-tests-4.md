# Checking the tests that were changed, a fourth time

A model that wrote none of them read the commits named below, and each hunk between 63a2a25f and 386ced41 that removes a line
from a test or a checker in `internal/verify` or `test/recordcheck`.

## Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| The end-to-end traffic (972e9e7a) | A stream may leave a gateway whose pulse told of a lag of over 25 ms in the last 2 s | **Wider than the client's rule,** which also needs a lasting lag, four times its peers'. One pulse excuses any cut, also at a lone gateway. On a busy host the check may excuse nearly all. Tokens and waits are still checked. The client's own count of streams that it moved for a lag would be exact |
| `TestAStreamGoesBackIfItsRebuildsSourceSticks` (e025d179) | The long call is now always one of steps, on eight seeds | **A failing case left the test.** One seed in four failed where the call was an export. The comment files that under `sticking-holders-add-up`, whose row does not mention exports |
| `TestASilentMachineIsGivenUpLittleOverAPermitLater` (59c95b04) | 195 ms for a machine and 175 for a zone, not 165 | **A limit rose.** It follows a change of policy, and the test beside it now demands that a longer pause is borne |
| recordcheck's slow refusals | A 429 may take 3 s, not 1.5 | Follows the queue. It also covered batch work, which never waits. That is strict again |
| The mutants `rest before a transcript` and `checksum of a transcript` (15bd0989) | The first is now a mutant of the policy, which CI does not run. The second is gone | Both are rules of safety, so random seeds are not shown to guard them. With the second applied, `TestATranscriptContinuesOnlyItsOwnHistory` fails |
| `unchecked` in openai's rig (1bd6fb91) | Its model takes no made-up input | Fair: no test there is about checks. That package no longer runs beside them, but `proxy` and `test/e2e` do |
| `internal/http/resume` on one thread (15218d2a) | `GOMAXPROCS` is 1 | The same assertions, and fewer interleavings. It also applies with no `-race`, where nothing needs it |
| The simulator's mode `prefixes` | It has up to three times the memory of the mode that it is built on | New, so no weaker. Short memory with forks is tried less |

## As strict, or stricter

- The overfilled fleets' plain seeds are those of ea9b975e again, with 129 and 130, and the heir's test also forbids a state computed from its start. The known test has five other seeds in place of 17, 58 and 1017.
- The proxy's retry after a lost reply has the same script and demands one bill. Its retry at another proxy is never sent now, since no 429 comes. That fix has a cost which no test showed: `queued-request-fails-with-its-gateway`.
- The ticket's wipe became two tests, one with real gateways. Its commit overwrote `TestARetryWithATicketTakesTheFirstTrysResults`, and 8812e132 put that back.
- Five known tests of resumes became plain checks, and seed 2681 is no longer skipped. Two known tests of halts got narrower scripts, and their old scripts are now plain checks.
- The test of a thin cable passes at 7 Mbit/s too, and its known test moved from 4 to 2.

## Positions before a known token

Three checkers now count these as rebuilds.

| Checker | What it trusts | Verdict |
| --- | --- | --- |
| The audit | The least of what the resume says it knows, and what an earlier gateway's record shows that it accepted | Sound. Its test has a resume that claims the token of the step in flight, and that is caught. With no `--faults` and a missing record, it takes a transcript's length on trust |
| The scripts' record (`rebuilds_test.go`) | What had passed every stage when the stream came to rest, and only once the stage's state is freed | Sound, and stricter than the audit |
| Two scripts of their own (`unheard_test.go`, `overtaking_test.go`) | The gateway's word for the length | The first is laxer, since it has no second witness |

recordcheck's judge of steps did not change.
