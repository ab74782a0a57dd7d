# One timeout, and machines that report their own sickness

## The problem

The detector had ten gateway-wide modes, each excusing one kind of false alarm. A wait for a core both convicted and
excused a machine, and it was measured by late timers, which read 2 ms under a squeeze that cost a token 28. A sick
machine was left after 1 to 10 s, and a gateway that was cut off held its streams for 4 s.

## What was built

- **One timeout.** It is the permit, stretched towards 3 s by the cube of the share of other machines that are in trouble:
  silent to a probe, lately silent for a whole permit, or losing packets. Dead links wait by the same factor.
- **A process measures itself,** from `schedstat`, in samples of 30 ms. A sign must show in three in a row. Stolen and
  throttled time is the lateness of timers that neither running nor queueing explains.
- **The gateway adds a machine up.** One process cannot tell four busy neighbours on a core from a hog: either way it runs
  a quarter of the time. A machine is slow if its processes queue and together get under a third of its cores.
- **Round trips are smoothed as in TCP,** in place of two fading peaks. The permit no longer grows with the fleet.

| Package `health`, without `engine.go` and tests | 3aab045 | Now |
| --- | --: | --: |
| Gateway-wide modes | 10 | 1 (cut off), and one continuous factor |
| Named numeric constants | 32 | 19 |
| Lines | 995 | about 890 |

Five more constants are in `holder/cpu.go` and `wire/cpu.go`. The penalties and their doubling became one probation of 3 s.

## Each mechanism by itself

From the simulator's mutants, one run each.

| Mechanism | Fault | Without it | With it |
| --- | --- | --- | --- |
| The factor | A gateway hears 2 machines of 8 for 600 ms | 286 failovers | None |
| Lost packets count as trouble | 2% loss everywhere for 2 minutes | 517 failovers | None |
| Half a permit more if the machine answers | Twelve stalls of 100 ms | 46 failovers | None |
| Adding a machine up | Survivors are 100% busy | 4 moves off healthy stages | None |
| Idle time of a machine that was left | A hog stays for 5 s | The verdict is lifted while it is sick | It holds |
| Stopped time | One process runs a fifth of the time | Never left | Left within 1 s |
| Hearing nothing | A gateway is cut from all stages | Streams leave after 3,963 ms | 501 ms |
| One departure for each token | All gateways are cut off, on and off | A client is accepted 13 times | 4 times |

With 20 simulated machines of 8 cores, 84% busy, all 8 gateways left a machine that lost 80% of its CPU after 135 to 154 ms.
When 7 were cut off, no survivor lost work.

## On real cores

One run each on a 32-core guest, with the first version of these rules and paced copies. Figures are worst extra waits in ms.

| Six machines of 4 cores, 73% busy | Wait | Goal |
| --- | --: | --: |
| One loses 80% of its CPU | 169 | 400 |
| One freezes | 227 | 300 |
| One loses power | 200 | 300 |

| `machines-gray` at half its load, 44% busy | Wait | Goal |
| --- | --: | --: |
| Cut from stages | **568** | 500 |
| Cut from the directory | **284** | 150 |
| Cut from gateways | 148 | 300 |
| Cut one way | 258 | 300 |
| 10% loss | **724** | 500 |
| One loses 80% of its CPU | 288 | 400 |
| All lose half | **386** | 300 |

At its full load, before copies were paced, that guest was 91% busy and lost a sixth of its time to its host. Every goal for a wait was missed.

## What failed

- **Each process's highest use, added up,** put twelve starved processes above a third of their core. The verdict took 880 ms; with means, 270.
- **A timer as the canary of an idle machine.** On several cores it finds the gaps that a hog leaves, so the machine came
  back every 3 s, once at a cost of 1.7 s. A holder that was left now reads the machine's idle time.
- **Measuring a shortage at any price.** Each such holder woke every 5 ms and parsed `/proc/stat` with `Sscanf` every 30. With
  300 stages in a process, on two cores beside six hogs, that fed itself: streams stalled for 30 s. The gateway's handling of the joins
  was suspected first, and was not it. Sharing a cheaper reading took the test under the race detector to 42 to 52 s, and sampling every
  250 ms while idle time shows the shortage to 10 to 21 s, against 10 to 14 s with no timer at all. A later run of the final code took 6 to 8 s; the machine was shared.
- **Counting every suspicion as trouble.** A lost machine's work made survivors 30 ms late, which stretched the timeout for
  the rest of that machine to 1.1 s. Only a whole permit of silence counts now, and the last stage goes within 122 ms.
- **Leaving a fifth unless most are slow.** When all machines lost half their CPU, they crossed the line one at a time, and
  the worst wait was 3.4 s. Requiring peers that wait under 3 ms for a core made it 0.6 to 0.8 s.

## Not done

- Steal time is not read from the kernel. A guest that charges it to the running process shows it only as slow calls.
- An engine in another process counts as someone else's load.
- Gateways do not act on each other's published opinions.
- Heartbeats at 1,000 stages are 2.5 times as frequent as with the old 300 ms permit. That cost has not been measured.
