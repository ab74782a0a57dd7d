# Why kills and bad requests cannot always be told apart

Three known issues are one fact. A gateway sees a connection close, and which call had been announced on it. It sees the same whether that call ended the process or someone else did. So each pair of runs below is alike until the gateway must choose, and any rule fails one of the two.

| Known issue | With kills | With a bad request | The choice | Today |
| --- | --- | --- | --- | --- |
| `two-kills-strand-prompt` | `TestKnownTwoKillsStrandAPrompt` | `TestABadPromptLeavesTheLastReplicaToOthers` | Whether the prompt gets a busy last replica | No, so the innocent prompt fails |
| `bad-token-ends-three-replicas` | `TestAStreamThatLooksLikeABadTokenStillCompletes` | `TestKnownABadTokenEndsThreeReplicas` | The same for a stream | After 24 s, so the bad one fails the others |
| `five-kills-end-request` | `TestKnownFiveKillsEndARequest` | The rebuild in `TestBadRequestEndsAtMostFourProcesses` | Whether it gets a fifth process | No, so the innocent stream fails |

In the first two, waiting is no way out: the suspect has 30 s, and so have the others once their last replica is gone. A second replica that is back within 24 s avoids the choice.

The table is from 4184008. [The choice is now made once](bugs/two-kills-strand-request.md): after silent deaths, a prompt too gets the last replica at 24 s.

## Why the rest stay open

Any limit of N silent deaths fails a good request at N kills, and lets a bad one end N processes. `kills-end-request` is the first side of that. `bad-request-ends-two-replicas` and `copies-end-a-fifth` are the second. `late-crash-ends-many` is the same choice for a stream that has tokens between its losses. Moving a count only moves a bug from one side to the other.

`hung-call-holds-bystanders` follows from another promise. A call of a live process may still return, so running its steps elsewhere could run them twice.

## What would give more to go on

| Option | Why not |
| --- | --- |
| Try the suspect where it harms nobody | That takes another process, and the choice only arises when there is none |
| Refuse new requests until the last replica is idle | A bad prompt would then cause 20 s of refusals, and end the stage after all. Long streams outlast the wait anyway |
| Cut a trial into smaller calls, or put a canary first | Kills at random times would share a position less often. Those in the tests are aimed at a call, and could be aimed at the new one |
| Have a stage report how its engine's process ended | It would show a crash of an `--engine` that baton started, but never a kill: running out of memory is a SIGKILL too, and in a container can take the stage with it. So it could shorten the second issue for such engines only. It was not built |
| Give no 422 and no bar for deaths | Each retry of a bad request would end more processes, with no limit |

[What a gateway can know](bugs/chance-adds-up.md) is used: positions, announced calls, other losses, and what copies of the prompt have computed.
