# `bench` said nothing of a wrong URL beside a right one

**Found by** a model tester (report "operator").

**How it showed.** It exited 0, with all of the load on one gateway.

**Cause.** Its trial request went through the client, whose job is to pass over a gateway that is down.

**Fix.** Each URL gets a trial of its own. A gateway that only refuses gets a warning, since a run may well start on a full cluster.

**Test.** `TestAWrongURLBesideARightOneIsReported`, and `TestBenchReplaysATrace` for the command.

**Cost.** A run cannot start while a listed gateway is down.
