# The fifth check of the promises

Votes on engines, witnesses, the list of copies, preemption and the room for a loss landed together. Models that wrote none of them recorded clients' requests and engines' steps on real processes, and judged the records with none of baton's checking code.

## What the checks found, and what was fixed

- Freezing one of three machines for 1.5 s let one that computed wrongly outvote both others.
- A refused replacement still had a vote, so other weights could displace a lone sound stage.
- A wrong cached prefix outlived its machine for as long as requests shared it. It now lasts about four minutes of use, which is a bound and no cure. Every drain now costs each prefix in use one prefill, and that was not measured.
- Returning members could serve a second directory, and a copied folder could outvote a sound member.

## The last record

It was taken at 61df83f, after the last change to the product: 37 runs of up to 15 stages, with 474 faults, 31,416 requests and 1.36 million checked tokens. No token was wrong unless a machine had been made to compute wrongly. With such machines, 258 wrong answers completed before a check caught them. Checks caught all 80 processes with lasting faults, and 37 of 56 whose faults were brief or came and went.

Seven runs did not pass:

| Runs | What the checker said | What is known |
| --- | --- | --- |
| Four, with preemptions or timed-out drains | A step ran twice: one position in three runs, and 16 in the fourth | Each trace has a handover at or past those positions. So the next stage seems to have accepted them without running them yet, which makes them rebuilds. That rests on baton's own trace |
| All gateways cut off for 10.7 s | Three steps of last stages ran twice | Not traced. They began as the cut did |
| Flapping zones and gateways | Two streams waited 6.6 and 6.7 s | Not traced. Their own gateway was flapping, and they could not resume. One trace blames a lack of room, though the run had no tight memory limit |
| A machine that computes wrongly | No stream ended as `diverged`, so the run showed nothing | The checker's self-test uses that record, and so noticed only 2 of 6 spoiled copies. It noticed 14 of 14 on a calm record |

The middle two have no test yet.

## Other leads with no test

- A gateway that is cut off with its zone goes on beside its streams' resumes until it gives them up, as in 4184008.
- With resumes in tight memory, 4 of 288 simulated runs waited 6 to 7 s.
- Sudden lag across the fleet takes the work from 12 to 26 stages in the simulator, where it took it from 2 to 13.
- Replays of `machines-gray` and `machines-wire` got worse with the list of copies, and `dense` refuses about twice as many requests.
- Two wipes and a kill once barred an innocent prompt.

## Judges that were wrong

A stage may now move back to state that it kept as a copy. One outside check of fencing assumed that it never does, and reported steps run twice. Another took every repeat for a second run if the next stage had not yet run it, even where that stage had accepted it. Each was given only that exception, and still catches the fault that it was written for.
