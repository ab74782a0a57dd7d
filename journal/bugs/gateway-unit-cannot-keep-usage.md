# The gateway's unit could not keep usage records

**How it showed.** A model tester gave a gateway the mounts of its systemd unit, and the `--usage` folder of the guide. It exited.

**Cause.** That folder was read-only under the unit.

**Fix.** It is one of the unit's state directories.

**Test.** `TestTheGatewaysUnitMayWriteWhatTheGuidesNeed`, which reads the folder from the guide.

**Cost.** An empty folder where no usage is kept.
