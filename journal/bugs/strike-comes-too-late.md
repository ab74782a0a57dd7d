# A bad request got a fifth process, since a strike was seen too late

**Found by** the simulator, at seeds 66002913 and 110364981.

**How it showed.** A resumed bad request ended five processes, and two bad requests ended nine. The limit is four each.

**Cause.** Twice, a decision was made on a record that lacked a strike which the gateway already had the facts for.

- The resume was launched again during its last try, and bound to the same holder. That died in the call which the old route had left. Such calls were followed up only in the next tick, and an heir was chosen before it.
- Two silent holders were given up in one instant. The losses that no request explains are surveyed once for an instant, and so before the first request had been charged with its second. Those two then put the other request's last strike in doubt.

**Fix.** Left calls are followed up when a holder loses its work, before any heir is chosen. A charge takes its victims out of the survey.

**Tests.** `TestARetryDuringTheLastTryGetsNoFifthProcess`, `TestBadRequestsThatAreStruckTogetherDoNotPassForChance`, and both seeds.

**Cost.** None was measured.

**A wrong guess.** The second seed was first put down to two gateways. It has one.

**Another shape.** A retry that comes while the left call still runs can go to another holder, and end that too. No fix was built. A strike for every last try that is left would reach other gateways too, but any report that shows a free engine voids it, and one can be sent just before the bad call begins.

Three copies that start within 60 ms also ended more than four, in 33 of 1,500 simulated runs, before these fixes and after (`TestCopiesThatStartAMomentApartEndFourProcessesInAll`). On real processes they ended five in one run of nine. In the run that was traced, the fourth died in a copy's first call, which is shared. [Such copies now share one count](copies-empty-a-stage.md).

**Two other seeds** are the known issue `five-kills-end-request`.

| Seed | What happens |
| --- | --- |
| 71954 | Four engines break, each in the first call of one prompt, and the last two just after their canaries. That is what a prompt that damages engines does, so it gets 422 |
| 93093389 | A stage's only replica fails about one call in 60, and passes its canaries. A prompt that needs 146 calls meets eight errors, and gets 500. There was no healthy peer |
