# Telling a frozen engine from a slow one

**The problem.** A model tester stopped the Python process of a busy Llama stage. Its streams waited 23.2 s beside a healthy peer. The stage still sent heartbeats, and generations in a call cannot leave until the call or the stage ends, or their steps could run twice. The cure in the manual was `longest_call`, which the Llama engine did not declare.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The Llama engine declares 2 or 3 s | It serves any size of model on any machine. An honest call that takes longer would end its stage, count as a crash, and do the same at each peer. That puts the 5 s before finishing requests |
| A multiple of the call's expected time | The estimate is wrong by as much on an overloaded machine, or in a long context |
| A pulse in the engine protocol | Every engine would have to send it. In Python it stops during a native call that holds the interpreter's lock, and it goes on through a deadlock |
| **Ask the kernel what the engine's processes do** | Chosen. It needs nothing from the engine, and a slow engine is never mistaken, since it is runnable |

A stopped process is frozen whatever the engine is. A sleeping one may be waiting for a device, so that counts only if the engine declares `never_sleeps`. Seven looks in a row, 250 ms apart, must see no runnable thread, none waiting for a disk and no CPU time used. Processes are listed only when those last seen seem frozen.

A stage with no peer in the directory keeps waiting. Its streams have nowhere to go, and loading the weights again may take longer than the freeze.

**What went wrong.** A prompt that hung a `never_sleeps` engine was not barred. The abandoned call returned only after the engine's 100 ms to exit, and its stage had left after 10, with no word of who was in the call. The call now returns first.

## Result

SmolLM2-135M on two replicas of two stages, four sampled streams, four shared cores. The busiest stage's engine got SIGSTOP, twice. The worst gaps were 2.38 and 2.35 s, against 0.17 s in a calm run, and all text was the same as in that run.

## What remains

- An engine that spins still gets its longest call. It cannot be told from a slow one.
- So does any engine on macOS, a `unix:` engine in another PID namespace, and one frozen by version 1 of cgroups, which looks like a wait for the disk.
- If all of a stage's engines are stopped in a call at once, each sees a peer and exits. They used to wait for 23 s.
