# One judge outside the product, and one inside

**The problem.** Five harnesses started clusters and broke them. The two outside the product, the referee and the promise
check, each had its own machines, network faults, way to launch nodes, reading of `status` and copy of the fake model. A fix
to one never reached the other.

## What stays

| Harness | Now |
| --- | --- |
| `bench/referee` | The judge outside. It plays workloads and scenes on one `testbed`, with one `oracle` |
| `test/promises` | Gone: it is `referee scenes` |
| `baton chaos` | The judge inside: `internal/operate/cluster`, `load` and the `audit` checker |
| The rig of `test/e2e` | Test helpers over the same supervisor and the same checker. It has no judge of its own, and needs only Go |
| `test/deploy` | Stays. What it tests is the shipped units and HAProxy file, which no judge reads |

## Where each check went

| Was in `test/promises` | Is in `bench/referee` |
| --- | --- |
| The 12 scenes | `scenes/scenes*.go`, with the same scripts |
| `tokens`, `prefix`, `shape`, `bad-requests`, `resume`, `epochs` | `scenes/rules_content.go`, unchanged |
| `ends`, `survives`, `five-seconds`, `refusals`, `must-refuse`, `comments`, `cut-off`, `member` | `scenes/rules_time.go`, unchanged |
| `step-once`, `old-epoch`, `audit` | `scenes/audit.go`, unchanged |
| `freed`, `accounts`, `recovers`, `commands` | `scenes/observe.go` and `scenes/process.go` |
| `reset`, `disks`, `quorum`, `wipe`, `memory`, `upgrade` | The scenes that take those readings |
| The test that every promise can break | `scenes/rules_test.go` |
| The model, and its test against the vectors | `oracle` |
| Namespaces, cuts, processes and commands | `testbed` |

Every check of the workloads stayed where it was. On 24fc50b with seed 501, the scenes gave 27 promises held over 279 faults in
191 s, with all 12 hidden resets judged. The sixth check of the promises had the same counts, in 171 to 187 s.

## What changed in the scenes afterwards

| Change | Why |
| --- | --- |
| A draining gateway may cut a resumable stream that has a cursor | It now hands such streams on, by design. A cut of any other stream still breaks `survives`, and two new tests show it |
| The scene `upgrade` is now `rolling`, and starts from an older release only with `-same-protocol` | 24fc50b speaks another protocol, and its cursors do not name their model. No failover or resume can cross between it and this version |
| A new `upgrade` goes a machine at a time, as the deployment guide says for such a change | It holds that no request fails, and that stored traces stay the same. Its clients do not change gateways by choice |
| `long`, and half of the seeds, keep no finished turns | Clients draw from 62 prompts. With reuse these are nearly always stored, so no fault would strike during one |

## Options

| Option | Outcome |
| --- | --- |
| One program and one testbed, with two records | Chosen. It removes the second copy of all plumbing, but hardly any lines: 5,136 lines of code against 5,192, without comments and imports. What a shared package saved, its interface took back |
| One client, record and set of rules as well | Not built. By reading, it would save about 350 lines. The scenes keep every event with its text, id and cursor, and a workload gets 120,000 tokens a second from clients whose stalls count as the cluster's. The rules also differ on purpose: a scene declares what each fault may cost, and a workload works out its outages from overlapping faults. One set would have weakened one of them |
| Scenes as workload files | Not built. Most wait for the cluster to settle, spoil disks or compare metrics, which a timetable cannot say |
| Add the witness | No. It runs nodes through the Go API with a model of its own, so it is neither outside nor the judge inside, and would be 1,900 lines of a third harness |

## Choices inside the testbed

- **A switch, not a router.** The workloads' bridge drops packets with no word to the sender, clients included, and figures
  measured on it stay comparable. It took the scenes' permanent neighbour entries, since namespaces share one small table of learned ones.
- **Hidden resets use routing rules.** Removing an `nft` rule took 25 to 34 ms, and an `ip rule` 2 to 3 ms. A hidden reset is
  judged only if it takes under 80 ms. With such a rule, `ss -K` left the other end's socket established; without it, that closed.
- **Machines may share cores.** `machines-smoke` then runs on two, so CI can play it anywhere.
