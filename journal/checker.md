# The record and its checker

**The problem.** Tokens cannot show that a step ran twice or that an old epoch's reply was accepted. That takes a record of every step and frame: 14 events a token with 4 stages, so over 150 million in 30 minutes at the peak. It must survive SIGKILL, which is when it matters.

**Writing.** A buffered writer loses its last events at a kill, and a write for each event adds a system call to each step, so neither was built. The record is a shared memory mapping, which the kernel owns from the first store. Each event is a delta against the last of its kind and generation: 58 ns and 10 bytes for a step (`BenchmarkRecord`).

**Checking.** The obvious checker is a state machine fed in time order. But events of two machines have no certain order within the clock tolerance, and every rule would need its own way to wait. So the checker gathers a generation's events and judges them once it is over. Each rule is then a plain function of a whole history. The price is memory for live generations: 1.7 GB and 121 s for a made-up record of 157 million events (`BenchmarkCheck`). A real 70 s `baton chaos` run, with 782,057 events and 21 faults, raised no false alarm.

**Lost tails.** The checker is not told which files a power cut shortened. Any file without a closing mark may be short, and rules that rest on an absent event stop where that file stops.

**Wrong guesses**, each shown by the simulator or by reading the rule again:

- Progress was at first only a stage's new position or a token. The owner hears of a prompt's progress late if a cut holds it up, and then fails the generation over 30 s after the stage's own event. What the owner accepts now counts too.
- A generation in its prompt passed the 5 s promise whenever its frozen stage was never replaced. It now counts as waiting until the stage woke.
- Nothing checked that a binding ran in the process that it was meant for, so removing the epoch check would have gone unseen.

## Wasted hops

A step's input flows only to a holder that has subscribed to it, so a stale route wastes a bind and never carries data. The checker finds those in the existing record: a binding that was on a route, or waiting to be, and was lost before its holder recorded anything. That is an upper bound, since it includes a holder that died just after a good bind. A new event for each refused dial would have missed dials that nobody answers, and belongs to no step.

With the faults of `churn-1000` on 120 stages, two runs had 76 and 16 stale hops in 6.5 and 4.3 million steps, none fenced, and at most one for any step. The first, with 1,200 streams, overloaded its four shared cores, and streams waited over 5 s from before the first fault. The second had 600.

## Its speed in 24fc50b

The checker keeps only live generations in memory. A made-up record of 30 minutes at the peak, 157 million events, took 121 s and 1.7 GB: `go test ./internal/verify/audit -run - -bench Check -benchtime 11250000x`.
