# Judging a bad request by evidence

## The problem

[Strikes](strikes.md) counted every process that ended under a request, and the fourth barred its prompt. A kill looks like a crash from a gateway, so [no count could be right](kills-and-bad-requests.md). Each wrong guess got another rule: doubts, chances, excused deaths, positions that could share a cause. That came to 1,770 lines and nine known issues.

It still convicted innocents. With a kill each second under 100 copies of one prompt, 118 of 48,000 simulated requests failed, 108 of them with 422.

## The rules

- **Only a failure that the stage lived to report can bar a prompt.** That is an error, a panic, a call that hangs, or a child process that ended by anything but a kill. The stage names the bindings in the call, says `Crashed`, and exits.
- **Isolation tightens with each failure.** A suspect's calls are announced, then shared only with other suspects, then not shared. After two reported failures, each call also follows a canary. A crash in such a call convicts, and so do three errors.
- **Losses that nobody saw count towards flat limits.** Four in the request's own calls, or eight of any kind, end it with 500. Its retries then get one try a minute.
- **A suspect stays off a busy last replica.** If it was the only suspect in the fatal call, it stays off for good.
- **An engine may declare its longest call,** in place of the 23 s.

The stage does not load a second engine for suspects, since a large model leaves no room for one.

## What it gained and cost

All figures are from the simulator unless they say otherwise.

| | Before | After |
| --- | --: | --: |
| Requests that fail with a kill each second, of 48,000 | 118 | 1 |
| Wait beside a call that hangs, with 1 s declared | 23 s | 1.5 to 2.8 s; 1.6 s with real processes |
| Processes that a reported crash or hang ends | 4 | 3, or 5 if a retry changes its seed |
| Processes that an unseen crash ends, with two minutes of retries | 4 | 6 to 8 |
| The same for a crash in an export or an import | 4 | 5 or 6 |
| Processes that a crash some tokens late ends | No limit | 3 to 8 alone; 23 to 26 on four busy replicas with no standbys; at most 64 |
| Kills aimed at one stream that end it | 5, with 422 | 6, with 500 |
| Worst wait after one of three replicas is killed, with calls of 150 ms | 2.5 s | 3.0 s |
| The same after two are killed, with calls of 40 ms | 24.3 s | 2.4 s |
| The same with calls of 150 ms | 26.1 s | 24.7 s |
| Runs in which three copies of a bad prompt end over four real processes, on one core | 9 of 16 | 2 of 16 |
| Lines in the mechanism's own files | 1,770 | 1,324 |
| Conditions of four or more terms there | 29 | 2 |

The aim was 500 lines. Little of what is left is about evidence. Most is for engines with no parent, for sharing counts between gateways, and for the canary and the watch on long calls, which stay as they were.

`Trial`, `Strike` and `Charge` went, and `Isolation`, `Failure`, `Warning` and `Crashed` came. So did `Policy.Withholds` and the verb `Repair` go: a suspect that must wait now loses its copies.

## Options

| Option | Result |
| --- | --- |
| Nothing at all after unseen losses | A client that retried in a loop ended 125 to 402 processes in two minutes. So a spent request gets 429 for a minute |
| Only the limit of eight | On two replicas a bystander travels with the bad request, and both reached eight together. So the bad one stops sooner, at four in its own calls |
| Give every suspect the last replica after 24 s, as before | A stream that two kills have hit completes, but a bad token ends the third of three replicas, and the other streams fail. Innocent requests come first. The commit "Give any suspect the last replica after 24 s" has it |
| Count every loss that leaves no copy towards eight, for the life of a stream | A late crash then ends 8 or 9 processes, but three bursts of kills end an innocent stream. The commit "Count every loss that leaves no copy" has it |
| Convict at the first error after a canary | Engines that fail now and then convicted an innocent request in 2 of 50,000 random runs. An error costs no process, so it takes three |
| Let each copy of a prompt choose its own replacement | Three copies ended up to ten processes. They now share one until it has a second of work, which also keeps a crowd from stalling |

## What failed on the way

- **A holder that was only cut off counted as lost,** and eight such ended a stream. A spent generation again waits until they are gone or back.
- **The gateway inferred that a call was vetted from the order that it had sent.** The order reached an engine that hung already, and convicted an innocent request in 3 of 60,000 runs. Now the holder says so itself.
- **The scheduler lost a suspect** that it took from its queue just after another had closed the call by running alone. No scripted test showed it. Running one on 160 seeds in place of 8 did.
- **Tries of one bad prompt do not stop at the same position,** since each is cut into calls anew. Counting only equal positions let copies end seven to ten processes. A margin of 256 positions ended innocent prompts of 400 tokens, so it is 32.
- **A new copy waited for one token after a loss,** only so that it could clear a strike. Without that wait it competed with the repair, and a full fleet broke the 5 s. It stays, for that reason.

## What no rule can end

Each of these is a pair of runs that look the same until the gateway must choose.

| Known issue | The other run |
| --- | --- |
| `kills-end-request`: kills that each land in one request's own call | A request that ends a process with no parent. With no limit it would never stop |
| `two-kills-strand-request` | A bad request on three replicas. A parent does not help, since running out of memory is a kill too |
| `late-crash-ends-many`: it can still end every replica, and a bystander that follows it meets the same limit | A short stream that meets one kill after another, and is owed the last replica within 5 s |
| `bad-request-ends-two-replicas` | One kill on two replicas. All its streams need the other within 5 s |
| `hung-call-holds-bystanders`, if the engine declares nothing | A call that compiles for 20 s |

`copies-end-a-fifth` is narrower: see [what is left of it](bugs/copies-empty-a-stage.md).

## A bystander can still be ended

Seeds 31044861 and 31062945 each end a good request with 500. Its record began in its prompt, and one crash was in a call that it shared with the bad request. It then got one token after each failover, and only two in a row clear a record. A prompt's record counts every process that ends within 32 positions, since copies of a prompt crash side by side, so the fourth crash spent it. That is `bystander-ends-with-bad-request`. Counting only crashes before the first token would end it, but an engine that crashes one token late could then end eight processes, and not four. [That was done later](bugs/bystander-ends-with-bad-request.md).
