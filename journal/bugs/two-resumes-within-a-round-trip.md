# The simulator demanded an order for resumes that have none

**Found by** the simulator, on seed 19950.

**How it showed.** A client resumed at two gateways 2.6 ms apart, with the same cursor, on a network with delays of up to 14 ms. The later stream was cut as superseded. The client resumed again and completed, and no step ran twice. The judge said that it had been sent away for no reason.

**Cause.** Holders order streams by bounds on their gateways' clocks, and those are as wide as a round trip.

**Fix.** The judge allows a stream to be superseded if its client began another within a round trip before it. Any other cut still counts.
