# A gateway that has lost its jury waits for silent stages

**Found by** a model reader of the guarantees, which stated it as a limit. **It is smaller, and still open.**

**How it shows.** The directory is down, and two gateways of three lose power. If a stream of the third is then on a silent stage, all its streams fail after 29 s. The simulator showed two shapes.

- One machine of three was lost 1.6 to 1.8 s after the gateways. After an earlier loss, the gateway had moved the work while its lease still ran.
- Two machines of three were lost, together with the gateways.

**Cause.** A gateway with no lease [invites nobody](split-side-never-serves.md) while a stream's holder is silent, in case it is cut off itself.

**Fix of the first shape.** A gateway that hears most machines is not the one that is cut off. With a lease it already took that as proof, and now it does so with none. `TestTheLastGatewayOutlastsAMachineToo` tries ten times of loss, of which two failed before.

**What is left.** With most machines silent, the gateway sees just what it would on the small side of a split. Going on would run healthy stages' steps again there, which is worse than failing. `TestKnownTheLastGatewayLosesMostMachinesToo` shows it.

**What lost, by argument.** The gateway could go on, and hold back only the streams that are on silent stages. But a stream that is held must keep its results on this side under no binding. And the small side of every split would take resumes after 2 s, whose results are beyond the cut.
