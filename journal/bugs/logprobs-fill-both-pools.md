# One key's log-probabilities took a gateway to 2.5 GiB

**Found by** a model tester.

**How it showed.** A key hung up 259 streams with 20 log-probabilities, filled the common pool with unread replies, and resumed the streams into the reserve. With pools of 512 MiB, the gateway reached 2,609 MiB. The chart requests 2 GiB.

**Cause.** The requests held 1,030 MiB, near what they were charged. Go's collector let garbage double that. Besides, [the pools now grow with the gateway's memory](logprobs-budget-ignores-memory.md), and a pod with no limit took its node's for that.

**Fix.** A gateway's heap may grow between collections by 256 MiB or a fifth, whichever is more. Below 256 MiB nothing changes. The same requests then took 1,454 MiB. The chart gives gateways a limit of 4 GiB, which keeps the pools at 512 MiB.

**Tests.** `TestGarbageDoesNotDoubleALargeGateway` and `TestAGatewayRequestsTheMemoryThatItGivesOut`. Each failed without its fix.

**Cost.** A large heap is collected more often. In that run the collector's share of the CPU so far peaked at 8% and not 3%. A gateway with more memory still lets one key have more: its share of a quarter.

**Rejected, unbuilt.** Counting a key's two pools as one would refuse the resumes of a lost gateway in a cluster with one key. A soft memory limit, as stages have, counts stacks too, so a gateway with many connections could spend half of its CPU collecting nothing.
