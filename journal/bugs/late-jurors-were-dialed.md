# A fleet that was late dialed its jurors, and stayed late

With no fault, 1,000 real stages and 32 gateways on one host refused requests with "this gateway cannot reach the directory". A gateway had 153 more sockets than before juries, and 1,000 stages with five jurors each make 156 for each gateway.

## The cause

A holder dialed any juror whose voucher had not come by the next ask, 400 ms later, even if it had a connection. So when the host was short of CPU for a moment, every stage made five TLS handshakes with the gateways that were already behind. Those then missed roll calls and lost their seats. Each change of jury needed a handshake with the directory, which a member does last, and no renewal may be sent during a change. The new jurors were late too, and were dialed in turn. A log line for each ask, dial and change showed this.

## The fix

A holder dials a juror with which it has a connection only after 10 s with no answer. It also connects to the directory before it begins a change, and renews meanwhile. No rule of the model changed.

This has a cost. If the directory is away and most of a holder's connections to its jurors go silent at once, while new ones would work, its lease lapses unless the gateways make those in time.

## Results

Each figure is one run. With the load of `bench/fleet-cost.sh 250 32` for 42 s, on 28 cores:

| Version | Refused | Worst extra wait | Stages' dials of connected jurors |
| --- | --: | --: | --: |
| Before (4c14e41e) | 8,610 | 21.8 s | About 5,900 |
| After, with some other changes between | 0 | 0.57 s | 0 |

On 32 cores, two runs of the script itself then refused nothing, with worst waits of 0.68 and 0.54 s. They had 17 sockets a stage, and 384 and 366 a gateway.

The options were tried on 200 stages and ten gateways that had only two cores for 11 s, on a busy host:

| Version | Steps a second in the last 6 s of that | Worst extra wait | Stages' changes of jury |
| --- | --: | --: | --: |
| Before juries (920ee7b) | 7,200 | 5.7 s | |
| Only connecting before a change | 730 | 11.1 s | 325 |
| That, and dialing only a wholly silent juror, in the lease's last 800 ms | 440 | 11.5 s | 269 |
| That, and never dialing a connected juror | 1,960 | 10.3 s | 6 |

Waiting for the lease's last chance gained nothing, since in a shortage every holder gets there. Connecting first was not measured against the old code by itself, except in its test.

## What is still open

- In a deep shortage the fleet does much less than before juries. The asks themselves are the likely cause: 12.5 a second from each late holder, with no budget for the fleet.
- A new fleet's gateways have links to all stages, and drop those of other cells after about 30 s. Stages then made 7,100 changes of jury in 6 s, probably because they seat gateways that are about to leave too. That is when the first refusals were seen. It now costs a wait of 0.5 s, and has not been tried at 2,000 stages.
