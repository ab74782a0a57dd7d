# `drain` and `scale` waited for ever for a frozen stage

**Found by** a model tester (report "operator").

**How it showed.** Both were silent 45 s after a `--drain-timeout` of 3 s.

**Cause.** Only the draining process kept that timeout, and a frozen one keeps nothing.

**Fix.** `up` kills any process that is still there 15 s after its timeout, and the command says so and fails.

**Test.** `TestAFrozenProcessIsKilledWhenItsDrainIsOverdue`.

**Cost.** With the default timeout, the command still waits 15 minutes.

**What did not work.** Killing it when its lease ends was considered. But a draining node that is paused for 3 s must wake and finish its work.
