# A canary of zeros ended stages that had not served yet

**Found by** a model tester, with real processes.

**How it showed.** An engine rejected an activation of all zeros. Its three last stages were replaced in a quiet spell, and one bad request then got a `StepError` from each. All three exited as broken.

**Cause.** After an error, a stage tries an input that has worked. One that had begun no request had none, and used zeros.

**Fix.** A canary is only ever a step that this engine has computed: of a request, of a replay, or of its warm-up. With none, there is no canary, and the stage does not claim that a failure came just after one.

**Test.** `TestARequestThatFailsBringsNoInputThatHasNotWorked`.

**Cost.** An engine that has never computed anything does not exit for its errors. Gateways keep it on probation instead.
