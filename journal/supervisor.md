# The supervisor behind `baton up`

`baton up` must start 1,000 stage processes, know at once which have exited, and leave none behind even if it is killed. Figures are single runs on a shared 32-core AMD EPYC guest, confined to 14 or 16 cores unless they say otherwise.

## Waiting for children

Go's `exec.Cmd.Wait` blocks a thread for each child, and a default Linux has 32,768 ids for all threads together. 1,000 idle stages already use about 11,000.

| Option | Supervisor's threads, 400 stages | Verdict |
| --- | --: | --- |
| `Wait` in a goroutine | 413 | Simple, but grows with the cluster |
| `SIGCHLD` and `wait4(-1)` | Not built | It would reap the children of any program that embeds the supervisor, as the tests do |
| Read a socket that the child holds, then `Wait` | 20 | Chosen |

The socket, called the lifeline, does two more jobs. The child writes a byte when it holds its name, so `start` and `move` need not poll the directory. And its end tells a child that the supervisor has died. A frozen child cannot read that, so on Linux it also has a parent-death signal.

## Starting many at once

The guess was that starting every stage at once would starve the first ones of CPU and expire their leases, so only as many start at a time as there are cores, and at least 8. The guess was not borne out at the sizes tried:

| Stages, cores | A few at a time | All at once | Leases lost, either way |
| --- | --: | --: | --: |
| 400, 16 | 3.9 s | 3.4 s | 0 |
| 240, 2 | 9.9 s | 7.9 s | 0 |
| 1,000, 14 | 9.4 s | Not tried | 0 |

About 2.5 s of each is the directory's election and the lease for which a new directory grants nothing. The limit stays, because `baton scale` uses the same path while streams are running, and a mistake in a flag then starts only a few processes.

## Ports

A directory member must get its old ports back after a crash. A port from `listen(0)` lies in the ephemeral range, where any outgoing connection can take it while the member is down. So ports come from 20000 to 32767, and the supervisor holds the UDP port of the same number as a mark that other clusters respect. Unlike a lock file, the mark needs no shared folder and ends with the process.

## Status

Status is the directory's list, corrected by the supervisor's own table, so a killed process is `gone` at once and not a lease later. At 1,000 stages `baton status --json` takes 70 to 94 ms. With a directory member frozen, leader or not, it takes 450 to 500 ms, nearly all of it the 400 ms that the member gets to answer. Stopping that cluster takes 0.9 s.
