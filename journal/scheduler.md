# A stage's safety apart from its scheduler

## The problem

`holder` checked the permit in the fifth case of a scheduling switch, so no change to the order of work was safe to try.
Nothing checked a route either: a policy that swapped two stages gave wrong tokens with no error.

## The decision

The holder offers each binding's next work once. `policy/schedule` takes offers with the verbs in `holder/verbs.go`.

- **The holder names the kind of work,** since that follows from a binding's role and phase. The scheduler says which
  kind it expects, and an offer that has changed since is made again. So its queues may hold stale entries.
- **The verbs that fill a job take no time.** They use the moment at which `Next` opened it, so a scheduler cannot check
  a permit against an old clock.
- **Costs go back as plain numbers.** Paging, windows and stored turns need estimates, and a wrong one only costs time.
- **A wrong stage in a `Bind` or a `Subscribe` ends the link,** like any malformed message. `Launch` checks the route
  first, so only a bug in the owner can send one. Declining the binding would have hidden that bug behind a failover.

A scheduler that returns a whole job, for the holder to check, lost: the size of each piece depends on memory claims
and on log blocks, which only the holder sees.

## Evidence

Of 1,500 seeds, 1,465 gave the same record, event for event, before and after the move. The other 35 were not traced.
Two known changes may explain them: costs are learned at the very end of a job, and reading a stage's statistics
refreshes its copy budget.

The simulator fills jobs at random, calls the verbs between jobs, and offers wrong routes. `make mutants` removes checks
one at a time. It does not notice the loss of the lease check, since permits alone keep steps from running twice, or of
the holder's checks of a stage while `Launch` has its own. `holder/checks_test.go` covers those. Nothing defends the
checks that a save is neither running nor complete, or that a solo trial is alone in its call.
