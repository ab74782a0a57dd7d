# Members that started empty granted names that were held

**Found by** a model tester. The manual had it as an assumption.

**How it showed.** A fleet was cut off from the directory, whose members then started with empty folders. A new stage got `r0/s0` while its holder served on its jury. In 5 s, gateways accepted 1,500 to 2,100 results of the older holder.

**Cause.** Members closed a new directory only if one of them remembered having served. Empty folders remember nothing, so they passed for a first start. A reset also closed only the default prefix.

**Fix.** A new directory is closed, under every prefix, unless the operator says that the cluster is new. `--new-cluster` says so beforehand, and `baton free-names --first-start` afterwards. The guide and the chart use the command, since a flag would stay in a unit or a pod. `baton up` already opens its directory when it starts.

**Tests.** `TestEmptyMembersGrantNoNameThatMayBeHeld`, `TestAFirstStartCanBeConfirmedBeforeOrAfterNodesStart`.

**Cost.** A first start has one more step. Without it the cluster serves all the same, under guests' names for six hours.

**What lost, by argument.**

- Founding no directory without the word. Every script that starts a cluster would hang, and members that lose their disks beside a running fleet would need an operator, where the gateways now open them in seconds.
- A flag in the chart's first render. It stays until the first upgrade, and comes back with a rollback.
- `free-names --yes` as the chart's hook. Some tools run hooks at every sync, and that command frees the names of holders that are only cut off.
