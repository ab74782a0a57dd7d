# The tenth check of the promises

A model tester, who wrote none of the changes since ea9b975e, tried them on real processes. Most runs shared four cores of a
host that withheld a fifth or more of its CPU, so the waits are no benchmark. The builds were 20d49bde, a3e570d7, b0599fe0,
d63c5f3a and cbf4b333. Nothing later was run.

## What it found

| Find | Also in ea9b975e | Outcome |
| --- | --- | --- |
| `baton book clear` compared only the first page. Two machines with a fault on one position in 100 were kept out. A clearing let them in, they outnumbered the sound one, and 290 of 290 answers were wrong | No book | Fixed in 0b4a4df9. The command now refuses, and 125 of 125 answers were right |
| A gateway that restarted with no directory, or a wiped one, panicked | No | Fixed in a3e570d7, and tried again |
| A step ran twice on a healthy stage. Its machine's cut healed, and it ran a new request for one gateway. 100 ms after the healing, the client resumed at another, which began at a peer within 7 ms. That gateway's old verdict probably still stood | Not in one run | Once in three runs of `one-returns`. Open at cbf4b333 |
| With no `--faults`, `baton audit` reported 1, 3, 14 and 20 repeated steps in the four runs of `nodir-pauses` and `one-returns` after verdicts became shorter. The engines' own record puts all but the one above in a real cut or pause. A verdict may now come before the stage's own account of its cut begins | Not in two runs | Open at cbf4b333, and not traced |
| In a divided fleet, a move waited for up to 45 s. A gateway of another cell still listed the old holder after a resume, and never tried the new one | Yes | Changed in 9d8ad1c0. Not tried again |
| `test/deploy/try.sh` took a warning of `baton status` for a name, and left its clients running after a failure | Same script | Changed. Not run again |
| recordcheck's engine took a warm-up's `top_k` for a bad request. The checker then excused any exit of a first stage, in the runs before b0599fe0 | No such warm-up | Fixed |

## The upgrade from ea9b975e

Each went one machine at a time, as [the guide](../docs/guides/upgrade.md) says, with three members of the directory.

| Fleet | Clients behind | Build | Requests | Failed or wrong | Longest wait |
| --- | --- | --- | --: | --: | --: |
| 3 machines, by `try.sh` | HAProxy | 20d49bde | 222 | 0 | Not measured |
| 3 machines | A proxy of each build | 20d49bde | 340 | 0 | 1.2 s |
| 6 machines in three shrunken cells | The same | 20d49bde | 606 | 0 | 1.7 s |
| 3 machines | The same | cbf4b333 | 542 | 0 | 3.3 s |

In the last three, the model's version, a cordon, a share and a trace from before the upgrade were all there after it.
`baton usage` of both builds gave exactly the requests and tokens that the clients had seen. In the last, the last old gateway
took 61 s to stop, perhaps by the known issue `idle-client-holds-drain`.

## The record

There were 22 runs of [recordcheck](../test/recordcheck/README.md) on fresh seeds, with 6,036 requests, 315,921 checked tokens and 482 faults.
Seven had shrunken cells, five lost the directory, and four had tiers. Five profiles are new: `one-lossy`, `one-returns`,
`cells-proxy`, `cells-borrow` and `cells-nodir`.

| Promise of the brief, the README or the guarantees | Result |
| --- | --- |
| The same tokens as a failure-free run, and a seen token never changes | Kept |
| Every accepted request completes or fails definitely | Kept |
| No reply from an older epoch | Kept, by the audit's word |
| Each bill matches what its client got | Kept, in 4,517 bills |
| No step runs twice | The two finds above. Five more repeats in `zone-cut` fit the known issue `cut-off-zone-redoes-step`. Two runs with 5% of packets lost had none |
| The next token within 5 s of one loss | Kept. Three streams waited 5.1 to 5.2 s while two gateways were paused at once |
| A missing stage refuses work | Kept in the scenes below |
| Nodes go on with no directory | The panic above, and kept after its fix |

## Faulty machines

The engine was the fake model, with one bit wrong in every activation or in one of 100. Each answer was compared with a sound fleet's.

| Scene | Wrong answers |
| --- | --- |
| A cold start with one faulty machine of three, three times | None. One stream failed as `diverged` |
| A machine goes bad, is mended, and another goes bad and restarts with no directory | None. The mended one served again |
| Everything loses power, and only the faulty machine returns: with the directory, without it, with it wiped, or with the gateway's folder lost | None |
| Four faulty machines replace all sound ones | None |
| Only one sound stage has the book, and three faulty machines start | None |
| A new gateway with an empty folder starts in an outage | None |
| New weights and a clearing, and then a machine with the old weights | It was kept out |
| The faulty machine starts alone | All, until 0.5 s after the second sound machine came. That is the documented limit |
| The only copy of the book is on a stage that is paused for 6 s, and three faulty machines start | 18, until it woke. Then all four were out, and requests were refused |

A sound engine whose calls failed during its warm-up stayed out after it had recovered, and its log said that it computes other results.
Errors in later checks cost nothing. Whether ea9b975e does the same was not tried.

## Earlier faults

Of 120 scripts that show faults of earlier releases, 88 passed, most of them on 20d49bde. None showed its fault. Eight could not set up:
two need more cores, two ran while the cores were overloaded, and four need 324 stages, which ea9b975e could not start on those cores either.
The other 24 were not run. They include those of alerts, of bursts and of a gateway's pause at peak.

## Tests that became less strict

These are from the changes to existing tests up to 20d49bde, and from 43002781.

- An engine that takes no made-up input is no longer checked, and the tests of those checks are gone.
- A drained machine that was wrong from its start used to keep no newcomer out. That is now the known issue `lone-signer-bars-sound-machine`.
- The simulator's sly flaw spares only the first eight inputs, where it spared all earlier ones. A flaw that spares the whole book is not found.
- Seeds 129 and 130 of the overfilled fleet no longer have to keep 5 s. Seeds 17, 58 and 1017 now do.
- Twelve gateways may admit 44, 11 and 6 prompts of a burst, where the limits were 50, 10 and 7.
- That an event is in the audit's record before a frame is sent is now tested only for large frames.
- Seed 6925 no longer shows `guest-delivers-old-epochs-result`, and was dropped. A scripted test still shows it.

## Not checked

- Cells at their real size, in an upgrade or under faults.
- A ticketed retry that is aimed at another cell. There were only those that recordcheck's clients and proxies made by themselves.
- Faulty machines in several cells, slow engines, and faults that come and go.
- An upgrade with your own etcd, or with an engine in another process.
- The GGUF engine, and requests for several choices.
