# A gateway that has lost its jury waits for silent stages

**Found by** a model reader of the guarantees, which stated it as a limit. **It is open.**

**How it shows.** The directory is down, and two gateways of three lose power. If a stream of the third is then on a silent stage, all its streams fail after 29 s. The simulator showed two shapes.

- One machine of three is lost 1.6 to 1.8 s after the gateways. After an earlier loss, the gateway moves the work while its lease still runs.
- Two machines of three are lost, together with the gateways.

**Cause.** A gateway with no lease [invites nobody](split-side-never-serves.md) while a stream's holder is silent. In the second shape it sees just what it would on the small side of a split, where going on would run healthy stages' steps again.

**What was built, and taken out.** A gateway that heard most machines went on without the silent one. That cured the first shape, at all ten times that were tried. But more stages then became guests in splits. In 11,000 seeds of `juries`, two more [delivered an old epoch's result](guest-delivers-old-epochs-result.md): 189 and 8001645. That is worse than a failed stream.

**What lost, by argument.** The gateway could go on, and hold back only the streams that are on silent stages. The small side of every split would then take resumes after 2 s, whose results are beyond the cut.

**Test.** `TestKnownTheLastGatewayHasAStreamOnASilentStage`.
