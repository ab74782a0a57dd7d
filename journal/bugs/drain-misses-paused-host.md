# A paused host was reported as drained

**Found by** a model tester.

**How it showed.** A host was paused for 9 s around `drain --host`. The command exited 0, and the processes woke and ran on. After a first fix, that still happened if their leases had ended before the command began, as on a second try.

**Cause.** Each round asked only who was listed or had a proven lease, so silence became success when the lease ended. After that, nothing said where a process had run.

**Fix.** A command remembers who was at the place. Each must answer, or be seen to have ended: its port refuses, or another process answers there.

Gateways remember for an hour whose lease ran out, and tell the command. They know a lapse by the directory's mark, which a released lease never gets. If no gateway is left to tell, the mark is still in the directory, and the command reads it there.

| A lapsed process | Counts |
| --- | --- |
| Takes the connection, and does not answer | Always |
| Cannot be reached, nor can any other on its host | If it is a gateway, unless the command has `--force`. A lapsed stage has no work, and counts [only for a drain](drain-calls-cut-off-stage-host-drained.md) |
| Cannot be reached, while its host answers | No: only its address has gone, as a pod's does |

**Tests.** `TestASilentProcessIsExpectedBeyondItsLeaseUntilItHasEnded`, `TestAProcessWhoseLeaseRanOutBeforeTheCommandCountsUnlessItHasEnded`, `TestAnOnlyGatewayThatWasPausedBeforeTheCommandCounts` and `TestOnlyALeaseThatRanOutIsRememberedUntilItsAddressIsListedAgain`. The expected failure that they replace had released its lease, which only a process that leaves does.

**Cost.** A command that starts just as a machine vanishes exits 1 after 15 s. For an hour after a gateway's machine has vanished, a cordon of its zone needs `--force` to exit 0. Each round waits 2 s for a lapsed process that cannot be reached.

**Not built.** The `Draining` flag cannot tell a departure from a lapse, since a cordoned gateway has it too. A note in the directory for each name would outlive the gateways' restarts, but the name's next holder would overwrite it.

**Still open,** as `cordon-forgets-paused-host`. A pause is missed after an hour, or if every gateway that saw it has restarted since: `TestKnownACordonMissesAPausedHostOnceTheOtherGatewaysHaveRestarted`. That test first failed with no restart, since it paused a process that had only just started. A lease with no jury leaves no mark, so such a pause is missed too. A wipe of the directory needed [another fix](cordon-forgets-paused-host.md).
