# A move took 12 s when a gateway froze

**Found by** `make promises`, in the scene `gateways` on seeds 7711 and 9157. It showed in all of three more runs of seed 9157.

**Cause.** A stage began to drain just as a gateway froze for 6 s. The gateway woke as a new instance, and took over the streams that still had clients. The others' bindings stayed with the old instance. The stage gave that up after 7 s of silence, and then waited 5 s more in case someone came for their results.

It could not simply have left sooner. A client may resume for 5 s after a cut, which here was up to 11 s after the drain began.

**Fix.** A gateway tells a draining stage when it has launched all its old generations again. What the old instance still has after that can be wanted only by a client's resume, and a resume asks all holders. So the stage hands those results to a peer, as it does for completed streams. That message now also carries the outputs that have not been delivered.

**Test.** `TestADrainHandsOnWhatAWokenGatewayHasLeft`. The drain ends within 8 s, and a resume after it runs no step again.

**What is left.** If the gateway does not come back at the same address, or comes back after the stage has handed on its stored turns, the drain waits as before.
