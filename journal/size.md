# What the redesigns deleted and added

The redesigns after 4184008 were meant to leave fewer rules. They did not make the code smaller. The eight that replaced a mechanism deleted 5,543 lines and added 6,059. New features came on top, so policy and protocol grew by 45%, as they had in the release before.

Lines are those of Go files, with comments, outside tests, `bench`, `test`, `examples` and `internal/verify`. Some entries count the simulator too, and so give slightly larger figures.

## Mechanisms that were replaced

Each row sums `git show -M --numstat` over the commits that made the switch. Later fixes are left out.

| Redesign | Commits | Deleted | Added | The estimate before it |
| --- | --- | --: | --: | --- |
| [Evidence in place of strikes](evidence.md) | 67fe4f06, 9e489068 | 1,713 | 1,238 | 1,500 lines become 500 |
| [Members that do not guess](members-that-do-not-guess.md) | a8df739c | 1,017 | 806 | |
| [Preemption in place of paging](preemption.md) | 9dc2907d, 5ce55f89, 05004aca | 975 | 1,466 | 434 lines go |
| [One list of copies](one-list-of-copies.md) | fe0e5c7e | 829 | 952 | 1,450 become 700 |
| [Witnesses](witnesses.md) | d9fa95d4, 9e50c313 | 452 | 771 | 350 become 200 |
| [Searches that end on evidence](searches.md) | d724913c, 74eeb442 | 245 | 410 | |
| [Room for a loss](room-for-a-loss.md) | 52a1e9c9 | 176 | 307 | |
| [Halts that flush](flushing-halts.md) | 0a843b30 | 136 | 109 | |

Each estimate was too low on what would replace the old code. The entries say which rules had to stay.

## Features that are new

| Feature | Commits | Deleted | Added |
| --- | --- | --: | --: |
| [The jury](jury.md) | 77f2e036, 25fcfe85 | 259 | 2,546 |
| [Cells](dividing-into-cells.md) | 8b67fabb, 1ad2c0af, 6b7de6db | 79 | 2,288 |
| [Checks of engines](checks.md) | 589a4cf0, ebaabdd5, 277648c6, b8b241b3 | 157 | 1,966 |
| [The proxy's shared connections](front-door.md) | 4f47dc95, 58ace07e | 50 | 1,114 |
| [Cordons and shares](live-control.md) | 9f38f558 | 107 | 1,107 |
| [Usage records](usage-records.md) | 1f0f2762 | 3 | 952 |
| [Calls on endpoints](endpoint-calls.md) | 31fcdb0b | 0 | 868 |
| [Tiers](tiers.md) | 3e50dcd3 | 99 | 864 |
| [Guests](guests.md) | 85ad3938, 63050ccc | 78 | 723 |
| [Telemetry](telemetry.md) | f1088830 | 41 | 417 |
| [Shared memory](shared-memory.md) | 26663a46 | 33 | 295 |

## The whole tree

| | 4184008 | 198eceef | The aim |
| --- | --: | --: | --- |
| Lines of product | 64,340 | 82,995 | |
| Of those, policy and protocol | 21,371 | 30,974 | Fewer |
| Their named constants | 406 | 545 | Fewer |
| Their conditions of four or more terms | 198 | 106 | Fewer |
| Kinds of message in `wire` | 40 | 57 | |
| Lines in `directory/etcd/member` | 4,240 | 4,053 | |
| Lines in the root package | 3,484 | 3,433 | Only the public API |
| Lines of tests | 43,909 | 56,711 | |
| Known issues | 34 | 24 | At most 10 |
| Words in the README | 2,651 | 899 | Under 900 |
| Words in `docs` | 23,090 | 33,315 | Half as many |

Policy and protocol were `internal/policy` and `internal/protocol`. They are now the same packages in their new places, with `jury`, `cells`, `relay`, `blame`, `vote` and `trust`.

## What is left over

- **Dead code is rare.** `deadcode -test ./...` finds none, but it takes exported methods for reachable. A count of each name's readers, by `go/types`, found two methods and three fields, which are now deleted. Every kind of message is both sent and handled.
- **So are copies.** In the product, the longest runs of equal lines are public structs, such as those in `figures.go`, that mirror internal ones. A conversion joins each pair, so the compiler keeps them equal.
- **One switch serves only the simulator.** `placement.Fleet.ByName` keeps a replica's stages on separate machines, which real gateways would undo. Seven seeds in eight use it. With it forced off, 5,000 seeds from 7,100,000 passed.
- **The root is more than an API.** It still holds the gateway's streams, resumes and hand-offs.
- **A holder's `binding` is still one struct.** Seven embedded parts now group its fields by role.
