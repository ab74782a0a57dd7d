# A wipe of the directory hid a paused host from a cordon (partly open)

**Found by** a model tester.

**How it showed.** A host was paused while the directory was wiped. `drain --host` then said that nothing ran there.

**Cause.** Gateways [remember a lapsed holder](drain-misses-paused-host.md) by the directory's mark, and a wiped directory makes none.

**Fix.** They also remember each holder that the directory has forgotten, until its address is listed again.

**Test.** `TestAHolderThatAWipeHasForgottenIsRememberedUntilItIsBack`, which failed without the fix. On real processes the command now names the paused stage and exits 1, and a host whose stage was killed is still called empty.

**Cost.** None.

**Still open,** after an hour, or once every other gateway has restarted. Saving the lapses in the gateways' folders would narrow the second, and was not built.
