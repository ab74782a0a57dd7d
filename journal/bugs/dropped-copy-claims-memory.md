# A dropped copy was granted memory, for good

**How it showed.** In seed 31043026, a stream waited 30 s for memory on a stage that ran nothing else, and failed.

**Cause.** A binding was handed over while it waited for memory. It became a copy, and kept its place in the line. Copies were then dropped to make way for it, itself among them, and it was granted what had come free. Nothing frees a binding twice, so the stage lacked that memory until it was restarted.

**Fix.** A binding that is no longer current leaves the line. `TestAHandoverOfAStreamThatWaitsForMemoryLeaksNone` pins it.

**Why it was not seen sooner.** The simulator demanded that an empty stage's gauges be zero, and the sum of claims is in no gauge. It now checks that sum too. Seed 1258 had been passing with the same leak.
