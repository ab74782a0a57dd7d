# Checking the promises from outside

**The problem.** The checker, the simulator and the load generator all share code or assumptions with the product, so they can share its blind spots. And some checks had been changed after they failed.

There have been six checks. The first two used a program that was kept outside the repository, and is lost. The third listed the promises again from the brief and the docs before it read this page, and wrote a new one, which the later ones ran again.

## Method

[`bench/referee/scenes`](../bench/referee/scenes/README.md), then `test/promises`, has the program, its twelve scenes, its 27 promises and what it does not check. It uses only the standard library and its own fake model. It records every request, event and ending under load while nodes fail, judges that record, and runs `baton audit` on the nodes' own.

## The sixth check

At a3f74a4, by a checker that wrote none of the product. Six full runs went three at a time, each on 10 cores of its own, in 171 to 187 s. Each had 279 faults, and judged all 12 hidden resets.

| Seed | Requests | Held, of 27 | Longest wait without an excuse |
| --: | --: | --: | --: |
| 501 | 11,497 | 27 | 2.49 s |
| 502 | 11,417 | 27 | 2.05 s |
| 503 | 11,336 | 27 | 2.61 s |
| 504 | 11,765 | 27 | 2.33 s |
| 505 | 11,196 | 27 | 2.60 s |
| 506 | 12,073 | 27 | 2.49 s |

Then `resets` ran alone, with `--tls` and on one core, where resets used to cost failovers. `reset` held in all eight runs, but **none of them passed**: six broke `five-seconds`, and six judged under half of their hidden resets, so the scene did not end.

| Seed | Failovers after judged resets | After the others | Hidden resets judged, of 12 | Waits over 5 s | Longest wait without an excuse |
| --: | --: | --: | --: | --: | --: |
| 511 | 0 | 10 | 3 | 0 | 4.62 s |
| 513 | 0 | 6 | 8 | 6 | 9.26 s |
| 515 | 0 | 15 | 7 | 5 | 6.36 s |
| 517 | 0 | 13 | 5 | 1 | 6.04 s |
| 519 | 0 | 12 | 2 | 0 | 4.69 s |
| 521 | 0 | 0 | 4 | 3 | 5.96 s |
| 523 | 0 | 14 | 4 | 9 | 10.77 s |
| 525 | 0 | 10 | 3 | 1 | 5.54 s |

None of the 288 resets that both ends knew of cost a failover, nor did the 36 hidden ones that were judged. All 80 failovers came from 14 hidden resets that dropped the stage's packets for as long as 95 to 289 ms, and so were cuts. All 25 long waits were for the first token of a request or a resume with a prompt of 20,000 tokens. That is finding 5 of the third check: the whole cluster and its clients shared one core, and the promise needs CPU to spare. Seed 521 had such waits with no failover.

It also read 9b0ffcf, 2d3f6be and a3f74a4.

| | What, at a3f74a4 | Evidence |
| --: | --- | --- |
| 1 | The backends of `deploy/haproxy.cfg` lost `timeout http-request`, because `defaults gateways` does not inherit it. A client that trickles a body keeps its connection | With HAProxy 2.6.12 and mock gateways, a byte every 5 s got 408 after 10 s before 9b0ffcf, and was still connected after 70 s since. With the line added to `defaults gateways`, it gets 408 again |
| 2 | [Architecture](../docs/architecture.md) says that a reset costs "no failover unless the stage stays silent for two permits". It leaves out the exception for refused dials, which its table has | In the simulator, dials refused for 60 ms cost no failover in 60 resets, for 70 ms cost 44, and for 120 ms cost 60. Under the rule of c26d72b, 150 ms cost none |

Both are fixed, in the configuration and the text. The program did not change after this check.

| Test that changed | Verdict |
| --- | --- |
| A dead newcomer asks for no drain (seed 23527385) | The old simulator was wrong. The newcomer died at 2.568 s, and at 2.574 s drained a process that had started after that death. `TakeOver` looks the holder up and then asks that instance, so no real process could. No check changed, and a newcomer can still die just after it has asked |
| `none_ready`, whose load balancer was changed after it failed | It can fail: it demands a gateway's refusal, and with mock gateways the earlier configuration gives HAProxy's own. The fallback is right. No test sends a resume through it to a gateway that is behind |
| "Reconnecting outlasts a permit" has dials that hang for 150 ms, where they were refused for 120 | It fits the fault that was seen, a slow handshake, and fails with 60 failovers if a reconnection gets one permit. It is not as strict: the old case now fails, by design (finding 2). The new test of a kill fails under the rule of c26d72b |

## The fourth and fifth checks

Each was made by a checker that wrote none of the product. Every run had 279 faults, and odd seeds had `--tls`. Seeds 401 to 406 ran three at a time, each on 10 cores of its own, in 166 to 175 s.

| Seed | Commit | Requests | Held, of 27 | Longest wait without an excuse | Not held |
| --: | --- | --: | --: | --: | --- |
| 201 | 1dacdb8 | 10,735 | 26 | 2.73 s | `reset`: 12 failovers |
| 202 | 1dacdb8 | 11,249 | 27 | 2.75 s | |
| 203 | 1dacdb8 | 10,720 | 27 | 4.23 s | |
| 204 | 1dacdb8 | 11,161 | 27 | 4.55 s | |
| 205 | 1dacdb8 | 10,742 | 26 | 2.55 s | `reset`: 8 failovers |
| 206 | 1dacdb8 | 11,094 | 27 | 2.73 s | |
| 401 | d154d00 | 11,675 | 27 | 2.30 s | |
| 402 | d154d00 | 11,809 | 27 | 2.62 s | |
| 403 | d154d00 | 11,587 | 27 | 2.60 s | |
| 404 | d154d00 | 11,878 | 27 | 2.65 s | |
| 405 | d154d00 | 11,807 | 27 | 2.57 s | |
| 406 | d154d00 | 11,513 | 27 | 1.42 s | |

**The fourth.** Both breaks came after paired resets that both ends knew of, which is finding 4 of the third check. It reviewed the three checks that had changed after they failed, and found the changes justified. By reading, it found needless 429s when one of two replicas is slow, and that `/ready` failed while a gateway was behind, so a load balancer sent it no resumes. Both are fixed in d154d00.

**The fifth** made the check stricter. `reset` could hold with none of the 12 hidden resets judged; now the scene counts as not ended unless 6 are. All 12 were in each run. The failovers after resets need starved cores, so three good runs with `--tls` say little about their fix. A simulator test fails without it.

It also read c26d72b and d154d00. No promise broke by any of these:

| | What, at d154d00 | Evidence |
| --: | --- | --- |
| 1 | A gateway that is behind stays in rotation, and `deploy/haproxy.cfg` retries 503 but not 429. So clients get its 429s while other gateways have room, and `leastconn` sends it more as it empties | By reading |
| 2 | With a transport that cannot prove an exit, a kill costs two permits. [Extending](../docs/engines.md) says one | In the simulator, the median wait went from 142 to 267 ms |
| 3 | "No failover if that takes under two permits" overstates: silence counts from the last frame, and redials back off | In the simulator, dials refused for 140 ms cost no failover in 60 resets, and for 160 ms cost 6 |
| 4 | The simulator's probe for refusals counts any kind, where it counted only overload | A gateway that answers 503 when behind passes it, and failed the old one. Of seven other planted faults, the new probe catches all and the old one six |

All four are fixed. `/ready` fails again while a gateway is behind, as the contract says, and the load balancer falls back on any gateway when none is ready. Unchecked `backup` servers were tried first: with one gateway dead, the test got no gateway's refusal through them. A second backend that checks `/health` passes.

## The third check

### Runs

On 10 cores of a shared machine, whose load average was 160 to 310. The upgrade was from 6de04d1. No run had a wrong token, a hang or a request that failed without a documented cause, and `baton audit` passed every scene that ended.

| Seed | Commit | Requests; faults | Held, of 27 | Longest wait without an excuse | Not held |
| --: | --- | --: | --: | --: | --- |
| 100 | a65b534 | 10,541; 239 | 25 | 2.73 s | Finding 1. `cut-off`, by the check's mistake |
| 101 | a65b534 | 10,546; 241 | 27 | 2.84 s | |
| 103 | a65b534 | 11,506; 279 | 26 | 3.46 s | Finding 1, three times |
| 105* | a65b534 | 8,647; 265 | 23 | 5.38 s | Findings 1, 3, 4 and 5. `cuts` did not start, by the check's mistake |
| 106* | a65b534 | 9,282; 279 | 25 | 6.29 s | Findings 3 and 5 |
| 107† | 15d9d73 | 11,310; 279 | 26 | 2.07 s | `reset`: once finding 4, and once the check's mistake |
| 108† | 15d9d73 | 11,066; 279 | 26 | 2.38 s | `reset`, by the check's mistake |
| 120 | 15d9d73 | 11,198; 279 | 27 | 2.61 s | |
| 121 | 15d9d73 | 11,350; 279 | 27 | 1.67 s | |

A run by itself took 174 to 186 s. Seeds 100 and 101 had no `restless` scene and only plain resets.

\* Side by side, so that twelve scenes shared the 10 cores. The long prompt took 35 s, where it usually takes 8 to 12.

† Side by side with `-parallel 3`, in 354 and 345 s.

Single scenes were also run: `resets` and `restless` with seed 102 (finding 1), and `resets` with seed 104 at a65b534 and with 107 to 109 at 15d9d73, where it held.

### Found

| | What | Now |
| --: | --- | --- |
| 1 | A resume was placed on the holder of its state even if that was draining, and a client that resumed every 0.7 s left before each handover. A move was not over after 10 s, with or without a fault. The release has it too | Fixed in 15d9d73, and not seen in four runs since |
| 2 | A gateway that was cut off from only the directory logged that all eight stages had "exited", as they freed its state. None had | No promise broke. The wording was changed in 15d9d73; no check covers it |
| 3 | Four failovers, 0.3 and 0.75 s after a quorum came back, in both runs that were short of CPU | Not traced. None came in the 14 lost quorums of the other runs, nor in 36 more of 5 s each |
| 4 | Failovers after a reset that both ends knew of: after two of 36 in seed 105, and one of 36 in seed 107. Both had `--tls`, and neither had any in the quiet times between | Seen again in seeds 201 and 205, and [traced](sessions.md#resets-that-cost-a-failover): on starved cores, a TLS handshake outlasts a permit. Fixed in c26d72b |
| 5 | Seven first tokens, all of prompts of 20,000 tokens, came 5.4 to 6.3 s later than the prompt's own time | Only in the runs that were short of CPU, which the 5 s promise excludes |

### Can the checks fail?

`go test` spoils a good record in 41 ways, and pushes each kind of reading past its limit. That shows that the judge objects, but not that a scene would provoke a fault. These show it for real processes:

| Build | Broke |
| --- | --- |
| `--work` off by one | `tokens`, `prefix` |
| `--standby never` | `five-seconds`, with waits of 10 and 11.5 s in `long`, and `audit` |
| No permit check, seal or lease proof | `step-once`, in each of `losses`, `cuts` and `mayhem`. **Not `old-epoch`**, so these scenes say little about that promise; the simulator's mutants do |
| The release, 6de04d1 | `commands`, by finding 1. `reset`, in 5 of 12 resets that only one end knew of, in each of two runs |

The release lost no work to plain resets, even in pairs, so the scene's first form would have passed it. Resets that only one end knows of were added for that reason. Some freezes and cuts were also lengthened to 6 s, because waiting out 3 s would have kept the 5 s promise.

### Checks that changed after they failed

| Seed | Change | Why the old check was wrong |
| --: | --- | --- |
| 100 | A resume that has already seen every token, and that completes, need not be refused in an outage or by a cut-off gateway | The docs refuse "new requests", and say that the rest of a resume "may be only the ending", which needs no stage. A resume with a token left must still be refused, and a test says so |
| 105 | The set-up replaces a neighbour's entry, where it used to add one | A running node could make the kernel learn the entry first. No rule changed |
| 107, 108 | Each namespace has its own table of sockets, so `ss -K` is quick | To hide a reset from the other end, the check drops that connection's packets while `ss` runs. That took 50 to 220 ms, which is a cut, and the two failures came at 78 and 80 ms. It now takes about 15 ms. The limit of no failover stands, all 48 resets are judged, and the release still fails |

One limit was set before any such failure: a hidden reset that drops packets for over 80 ms is noted and not judged. That left out 10 or 12 of 12 in each of seeds 105 to 108, and none in this check's later runs.

### A change to the simulator's check

Seed 20158289 failed `awaitZeroState`, which was then changed. With the old rule put back, the last client leaves at 3.10 s, and a slowed model's call that holds one state runs until 16.01 s. The holder has dropped every binding by the limit, but closes states only between calls. So the old check was wrong: nothing could have met it.

The new one excuses only the model's states, in a process whose call was already running and ends after the limit, and only until that call ends. Its further 10 ms is not needed for this seed, which passes with none. It also excuses states that the call does not use, which is right only because the model is never called twice at once.

## The second check

It had ten scenes and 55 checks, and took about 260 s on 8 cores. It also covered what the present program does not: readers with full buffers, damaged disks, `--lease`, `--drain-timeout`, a drain with no peer, keys and mismatched settings, and what logs hold.

Eighteen of its rules rejected a spoiled record. Two builds with 19 planted faults, and the release cbee5f1 with its real ones, broke 35 of the 55 checks. They also showed two checks to be too weak, which were tightened: the upgrade's passed though cursors were refused between versions, and the long context's passed a wait of 15 s. Twelve checks were never seen to fail.

### Runs

On 8 cores that other work shared, at times heavily. No run had a wrong token or a needless failure, and `baton audit` passed every scene that ended.

| Seed | Commit | Requests; faults | Held | Not held |
| --: | --- | --: | --: | --- |
| 1 | fc62b4d | 7,053; 164 | 43 of 51 | Findings 1 to 3. Three first tokens of long prompts after 5.2 to 6.7 s. Three failed by mistakes in the checks, and one on the new way to cut a stream (below) |
| 2 | ec53188 | 8,054; 303 | 48 of 53 | Findings 1 to 5. One first token after 6.3 s |
| 3 | 56810a8 | 7,804; 313 | 50 of 53 | A move of 9.1 s. A rebuild of 28,000 positions after a wipe, which the check blamed on the next fault. Three first tokens, 7.6 to 8.9 s beyond their prompts' own time |
| 4 | bea528c | 9,902; 287 | 51 of 54 | Three were untried: SIGKILL ended the recorder of `resumes`, and its sender was not found |
| 5 | 84dfb51 | 11,242; 329 | 55 of 55 | |
| 6 | 3b27972 | 11,649; 324 | 55 of 55 | |
| 7 | 3d46c44 | 11,106; 327 | 55 of 55 | |

The three slow first tokens of seed 3 were prompts of 18,000 and 28,000 tokens, during overlapping kills, at a load average over 40. Their stages ran at under a tenth of their usual speed, so a lack of CPU is the likely cause, but it was not proved. That check was left as it is, and needs its cores.

| Fault, in any of these runs | Longest wait between tokens |
| --- | --: |
| A stage or a replica is cut off from everything, one way or both, or from the directory or a gateway | 0.7 s |
| A stage is cut off from one neighbour; from all other stages; from all of one neighbouring stage | 1.6; 1.8; 3.0 s |
| 131,072 positions: a stage is lost; 4 s after a resume | 0.3; 1.9 s |
| 131,072 positions: its gateway is killed; together with one of its stages | 0.1; 9.0 s |
| The directory is wiped | 6.6 s |

### Checks that changed after they failed

| Change | Why the promise says less |
| --- | --- |
| A first token gets its prompt's own time, on one core, on top of the 5 s | A generation in its prompt "loses at most" 5 s |
| A cut-off gateway may cut a resumable stream with no error | That is the new behaviour, and the docs say so |
| A move after a gateway's fault may take 10.5 s, not 8.5 | The docs now add one lease (finding 2) |
| A wait that began in a wipe is not blamed on a member's loss that follows | A wipe promises a rebuild, and no time |

Three of the first check's excuses were removed or narrowed. A 429 after an outage is no longer allowed, and none came, with a request every 20 ms after each waking. A freeze excuses only its own length of a wait. An outage excuses a failure only if it has lasted 26 s.

### Found

| | What | Now |
| --: | --- | --- |
| 1 | With a `--tls` mismatch, the gateway logged only "it stopped answering" | Both ends name the cause (7df3abd) |
| 2 | A gateway that woke without its lease was still heard, so stages kept its state for another 7 s. A move across a freeze of 5.4 s took 12.4 s | Stages count from its last permit (2530de4). It takes 7.2 to 9.1 s, since the old holder may wait one more lease for its proofs |
| 3 | A gateway cut off from only the directory, or from every holder of one stage, held resumable streams for the whole cut | They go on elsewhere after 2 to 5.1 s (2530de4) |
| 4 | A gateway cut off from all stages went on accepting requests, and held them | It answers 503 (2530de4) |
| 5 | State outlived a hang-up by 13.1 s, against the promised 10, if the gateway froze for 6 s. The cause was that of 2 | Fixed with 2 |
| 6 | With memory full, resumes get 429 for 7 s after a gateway's death, because its own state fills the stages | Open. The docs say that a resume can be refused |
| 7 | If a gateway and a stage die together, a resume does not use the old standby, and rebuilds | Open. No promise covers two losses |
| 8 | When a lone stage's `--drain-timeout` ends, its streams fail only 29 s later, as `stalled` | Left: they wait for a replica, as promised |

## The first check

It had one scene, on `baton up`, and 31 checks. A build with ten planted faults broke 10 of its 14 checks about operations.

### Runs

All on 8 cores of a shared machine. Each had 2,200 to 2,800 requests and 63 to 79 faults. No run had a wrong token, and `baton audit` passed all seven. The wait is the longest that the 5 s promise covers, with the whole wait for a first token counted, which is stricter than the promise.

| Seed | Commit | Wait | Broken |
| --: | --- | --: | --- |
| 1 | 040652d | 0.98 s | Stop strings counted as cancelled. 35 needless 429s, for 0.9 s after the frozen stage woke |
| 2 | 3ebb8a9 | 3.13 s | Two requests unanswered by a starting gateway. One "hang" of 30.7 s, which was the check's mistake: it had left out a long prompt's progress |
| 2 | c8cc80c | 8.94 s | 11 first tokens after over 5 s. Cut off at its time limit |
| 3 | c8cc80c | 10.15 s | 2 first tokens after over 5 s. Cut off at its time limit, so its last kill went unrecorded and 10 cut streams had no excuse |
| 2 | c8cc80c | 4.23 s | Nothing |
| 3 | 55c2b63 | 0.97 s | Nothing |
| 4 | ea28ba1 | 1.04 s | Nothing |

The two runs that were cut off shared their cores with each other and with the end-to-end tests, at a load average of 90. In seed 3, the audit record shows every stage at about a tenth of its usual speed. Seed 2 also showed a real fault: during overlapping losses, one stage ran rebuilds ahead of prompts while a peer that had been frozen for 1.4 s sat idle for 7 s.

Two checks were loosened after they failed. The 30 s limit for a generation with no token yet now counts from the start of the outage. And a 429 is allowed for 3 s after an outage, as a 503 already was. The second check took that back.

### Found

| What | Now |
| --- | --- |
| A starting gateway left its port open and unanswered: for a lease after a crash, and for ever with no directory | It answers 503 |
| An ending at a stop string was `cancelled` in traces and metrics | `Stream.Complete` |
| A freeze stayed in a stage's lag, so a healthy stage was shunned for 20 s | Lag is forgotten when a stage has no work (b8c49e3) |
| A slow stage that ran only prompts kept them | With 2 s of backlog, it is slow at ten times its peers' median cost. In the simulator, a stage at 1/40 of their speed loses a prompt and one at 1/8 keeps it. If no peer has ever reported a cost, nobody is blamed |
| A move or drain waits while the stage keeps a lost gateway's state. One took 12.3 s, across a gateway's freeze of 5.4 s | Fixed in the second check |

### The checks that had been changed

Each old check was put back and run again.

| Change | Was the old check wrong? | Now |
| --- | --- | --- |
| Positions that the owner accepts are progress | It was the guarantee's first wording, but no gateway can meet it. It fails 4 seeds in 40,000. A gateway learns of progress only when a position reaches it, which can be seconds after a holder that was then lost first computed it | Kept. The guarantee now says "reaching a stage or the gateway" |
| A position from reused state is no redone step | Yes: seeds 909322 and 1089138. But the new check excused a position if any stage between had ever reused it | It follows the position back, and excuses it only if it came from the reused state. A test fails the looser form |
| A bind may cross an empty drainer's goodbye | Yes: 22 seeds in 40,000, and nothing promises no failover. But the new check allowed the loss of any binding with no output yet | Only a binding that its holder never worked on may be lost |
| A diverged generation may time out | Yes: seed 372604. But the new check excused every stall after a divergence, a deadlock included | Only while a stage is left slow |

100,000 seeds pass with the tighter checks, and all nine mutants are still caught.

In the history of the other tests, one limit had been raised: a shared wait went from 15 s to 40 s for a new test of churn, and took the test that state is freed with it. That one now has the promised 10 s. Many end-to-end tests have used `--permit=2s` from their first commit, so they say nothing of false alarms at the default; the runs above use the default.

## The second check, after its fixes

A reviewer who wrote neither the code nor the checks read every check that had been changed after it failed.

| Change | Verdict | Now |
| --- | --- | --- |
| A first token also gets its prompt's time | Needed, but it added all four stages' time, though they are pipelined | One stage's time |
| A move may take one more lease | The docs had been relaxed to fit, and the check allowed 0.5 s more than they do | 10 s |
| A cut-off gateway may cut resumable streams | Right, but all of `mayhem` excuses it | Unchanged |
| A simulated client resumes when it is sent away | Needed, but it hid needless cases | A fault if the gateway reached a whole route; a third of clients cannot resume |

The same reading found three bugs: a resume that had not asked for cursors was cut with no error; a frozen only holder looked like a cut under a long
lease; and a connection that ended within a run of frames left them unflushed. All are fixed.

| Seeds | Commit | Held |
| --- | --- | --- |
| 41, 42, 43 | 6fec480 | 55, 54 and 55 of 55. `baton audit` reported a wait of 18 s for a generation whose tokens had flowed: it ignored them if a binding made during a fault never got an heir. Fixed, tested and reviewed |
| 51, 52, 53 | b58df76 | 55 of 55 each |
| 61 | 5901e22 | 54 of 55, beside other work. Twelve reset connections cost ten failovers, where none is expected. The guess was that a redial waits 100 ms for a sweep. [Two other ways](sessions.md#resets-that-cost-a-failover) were found and closed |

Each fresh million of the simulator's seeds also found one fault. In 9326397, cuts came and went, and two gateways passed a client round for ten minutes.
In 11933972, memory was full, so the reader of a dead link could only be replaced by itself, and its source was never blamed.
