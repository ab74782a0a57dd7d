# An engine's processes

## A worker that leaves the group

A shell in the engine's process group killed that group when baton died. Launchers of GPU workers often start a session of their own, and such a worker kept its device after the stage had gone.

| Option | Outcome |
| --- | --- |
| List the engine's descendants when baton dies | Not built. The engine exits when its socket closes, and its children then have no link to it |
| Mark the environment, and search `/proc` for the mark | Not built. A worker that clears its environment or sets its title loses the mark |
| A PID namespace or a cgroup | Not built. Both need rights that a container may lack |
| Make the guard the engine's parent and a subreaper | Kept. A shell cannot ask for that, so the guard is baton's own program, run again |

The guard kills only its own children, over and over, so it cannot hit a process that has reused an id. A stage reports a lost engine before it waits for the guard, because a large process is slow to die.

## Short prompts behind long ones

Calls on a connection take turns. With a tokenizer of 1 MB/s and two clients sending 3 MB prompts, a short chat took 5.3 s, against 0.03 s when idle.

| Option | Outcome |
| --- | --- |
| Refuse a prompt with more bytes than the context times the longest token | Not built. For 131,072 positions and tokens of up to 128 bytes that is 16 MB |
| Shortest first | Not built. A call cannot be interrupted, so a chat still waits up to 3 s |
| A second process for prompts over 64 KiB, started at the first | Kept: 0.04 s, on a shared machine |

Long prompts still wait for each other, whatever their API keys.
