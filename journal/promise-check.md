# Checking the promises from outside

**The problem.** The checker, the simulator and the load generator all share code or assumptions with the product, so they can share its blind spots. And some checks had been changed after they failed.

There have been two checks. The second listed the promises again from the brief and the docs before it looked at the first, and then took over and extended its program.

## Method

A separate program, kept out of this repository, with the standard library only and its own fake model (checked against the test vectors). It records every request, event and ending that its clients see, and what `status`, `trace` and `/metrics` say. Then it judges the record, and runs `baton audit` on the nodes' own.

A run is ten scenes, five at a time, and takes about 260 s on 8 cores. Each scene has a cluster of its own. All but `up` follow [deploy.md](../docs/deploy.md), with a key, API keys and a network namespace for each node, and a cut drops real packets. Clients mix completions and chat, streamed and not, stop strings, prompts of up to 28,000 tokens, hang-ups, slow readers and resumes. A seed picks the victims and the order.

| Scene | What happens |
| --- | --- |
| `up` | `baton up` with 48 clients. For 70 s, two replicas, a gateway and a member are killed, frozen, drained or moved, all at once. Then scaling, a flood, a lost quorum, one stage frozen everywhere for 31, 3 and 6 s, and SIGINT |
| `cuts` | 19 network faults in turn: a stage from everything, one way, from a gateway, the directory or its neighbours; a replica; a machine; the directory's leader; a gateway, in four shapes and for 32 s; resets. Odd seeds use `--tls` |
| `disks` | A member returns with an empty, old or damaged disk, and another is killed as soon as it serves. All restart; two or all are wiped; all get old disks; no quorum for 12 and 34 s |
| `resumes` | 12 resumes in a row; three beside a stream that is still being read; after one or two gateways die or freeze, with and without a stage's loss; drains and moves across those faults |
| `long` | 131,072 positions at the model's default cost, through kills, a freeze, a move and its gateways' loss |
| `alone` | One replica and small socket buffers: readers that stall for 45, 50 and 70 s, keys, limits, a drain with no peer, `--drain-timeout` |
| `mayhem` | Five rounds of overlapping cuts, resets, kills, freezes and drains of every kind of node. The 5 s promise applies only once a round has healed |
| `full` | Two replicas, as full of memory as they will accept, through each kind of loss |
| `lease` | `--lease 8s` through a lost quorum and a freeze |
| `upgrade` | From the release, cbee5f1: a rolling upgrade under load, with resumes and failovers between versions. All members restart on the other version's disks, both ways. The release's history, audit records and `up` folder must give the same answers |

## The promises

They make 55 checks.

| To | Promise |
| --- | --- |
| Clients | Completed tokens and text equal a failure-free run; a seen token is never changed, reordered or repeated |
| | Every accepted request ends, within 30 s of progress: `[DONE]`, or an error and a cut body. None fails before an outage has lasted about 29 s |
| | The next token within 5 s, and no failure, while a healthy peer exists: through cuts, at the longest context and with full memory too. A member's loss costs under 1 s |
| | The order of a stream's events, one token to each; stop strings, `finish_reason` and `usage` |
| | Refusals come at once, as 429 or 503 with a code and `Retry-After`, and only with cause. With no live stage or no quorum, requests are refused |
| | A bad request, a cursor from another request or key, and an oversized or slow request get a 4xx |
| | A resume completes, keeps the id and gives only the rest. Cursors and comments come only when asked for, and such a stream is never silent for 2.5 s |
| | A cut-off gateway refuses work and lets resumable streams go. One that wakes, or whose cut heals, goes on with the others |
| | Hanging up frees state within 10 s. A generation never waits for its reader; one with full buffers gets everything within 60 s and is cut after, or after 10 s at a shutdown |
| Operators | No step runs twice; no reply from an older epoch is accepted. Clients cannot see these, so they rest on `baton audit` |
| | Epochs rise, and none has two holders. A lost quorum keeps epochs, processes and routes, and `--lease` rides it out. A reset costs no failover |
| | A member with a bad disk catches up before it counts. A wiped directory grants nothing for a lease, and then every node returns |
| | `move`, `drain`, `start` and `scale` do what they say, at most 7 s and a lease later after a gateway's fault. SIGTERM exits 0; a stage with no peer finishes its work; `--drain-timeout` fails what is left |
| | `up` restarts crashes; SIGINT ends streams with an error and leaves no process |
| | A rolling upgrade fails no request, and stored data opens whole |
| | Nothing listens beyond loopback, joins or commands without the key. API keys and the operator's token open only their own paths. Nodes with other TLS or model settings share no route, and say why |
| | `status` answers in 1 s and fails with no quorum; `/health`, `/ready` and `/v1/models` |
| | `trace` and metrics give true outcomes, and no memory stays reserved. Logs, history and the audit record hold no prompts or keys |
| Not checked here | The 5 s promise at peak load; `status` at 1,000 stages and the age of `live`; lossy networks; slow disks; your own etcd; clock drift; limits on connections; history's retention; alerts; the Go API and client; models that are not deterministic. See [testing](../docs/testing.md) |

## Can the checks fail?

On every run, each of the 18 rules about requests and epochs is also given a good record that has been spoiled, and must reject it.

Two builds with 19 planted faults between them, and the release with its real ones, broke 35 of the 55 checks. The planted faults included a reset taken for an exit, no standbys, no quiet after a wipe, another cursor format and another history version. They also showed two checks to be too weak: the upgrade's passed though cursors were refused between versions, and the long context's passed a wait of 15 s. Both were tightened, and now fail.

Of the other 20, eight reject a spoiled record. Twelve were not seen to fail in the second check: `/ready`, SIGINT, the flood, a gateway's waking, a generation not waiting for its reader, a lost quorum, bad requests, logs, metrics, the commands, full memory and `status`. The first check's build with ten planted faults had broken 10 of its 14 checks about operations.

## Runs of the second check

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

It had only the scene `up`, and 31 checks.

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

## After the last fixes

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
| 61 | 5901e22 | 54 of 55, beside other work. Twelve reset connections cost ten failovers, where none is expected. Open, and not traced. A redial can wait 100 ms for a sweep, which may leave too little of a 120 ms permit |

Each fresh million of the simulator's seeds also found one fault. In 9326397, cuts came and went, and two gateways passed a client round for ten minutes.
In 11933972, memory was full, so the reader of a dead link could only be replaced by itself, and its source was never blamed.
