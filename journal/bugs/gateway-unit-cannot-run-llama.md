# The gateway's unit could not run the Llama engine

**How it showed.** A model tester gave a gateway the mounts of its systemd unit. It exited with "No usable temporary directory".

**Cause.** `ProtectSystem=strict` left no temporary folder, and PyTorch needs one when it is imported.

**Fix.** The unit may write to `/var/tmp`, as the stages' does. `PrivateTmp` would also work, but would hide the socket of a sidecar in `/tmp`.

**Test.** `TestTheGatewaysUnitMayWriteWhatTheGuidesNeed`. No real systemd has run the unit.

**Cost.** One more writable folder.
