# A wrong machine got good prompts barred

**Found by** a model tester, with real processes.

**How it showed.** One first stage began to give NaN, which last stages answered with a `StepError`. Four or five of 12 streams ended as poisonous, and their prompts stayed barred after that machine was shut out.

**Cause.** Each try of the last stage read the same bad activations, so the request failed on every machine. Nobody asked who had made that input.

**Fix.** A failure is evidence against a request only if its input was sound.

- When failures repeat in a request's calls, the holders before that stage are examined at once. Until they have passed, the request is not barred, and risks no further process if it has ended two.
- Failures and bars name the holders that had computed for the request. A conviction voids them at every gateway.

**Tests.** `TestAWrongMachinesOutputIsNotHeldAgainstTheRequest` and `TestAConvictionLiftsTheBarsThatRestOnIt`. In the first, garbage that ends processes took all six replicas of a sound stage before the fix, and now takes three.

**Cost.** A bad request costs one exam of each earlier stage, within the ration for checks, and its verdict waits for those.

**Options.** Starting the request afresh on other holders would also catch a fault that checks miss. It was not built, since every bad request would then run its steps twice. Lifting the bars alone still tells an innocent client that its request is at fault.
