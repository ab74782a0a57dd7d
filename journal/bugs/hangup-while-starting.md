# SIGHUP ended a node whose engine was still starting

**Found by** a model tester (report "operator").

**How it showed.** `systemctl reload` during an engine's start killed the gateway or stage with no log line. systemd takes that signal for a clean exit, and would leave it down.

**Cause.** Each command caught the signal in `Run`, but the engine starts earlier, while the flags are checked.

**Fix.** `Main` catches it for every serving command, before it parses anything. The four later calls are gone.

**Test.** `TestAHangupWhileTheEngineStartsEndsNothing`.

**Cost.** None. A gateway reads its keys after the engine has started, so it loses no reload.
