# Restarts and resets lost confirmed cordons and shares

**How it showed.** Model testers found three ways. A gateway that restarted in an outage dropped them at the reset. A directory that started again at new addresses lost them. A host that was drained, and booted in an outage, served again.

**Cause.** They were saved only with the view, every 2 s, in a file named after the members' addresses. That served only a guest's start, and the directory's first answer replaced it, even an empty one.

**Fix.** The highest serial wins, wherever it comes from: the directory, the gateway's file, another gateway or a command. A gateway saves a change before it confirms it. A command also starts from the gateways' newest value.

The file lists the gateways that saved it, by a digest of host, URL and key. One that finds a directory with no controls at all takes those that it saved at other addresses.

**Options,** rejected on paper. `member reset` could keep the value, but a reset is mostly for lost disks. Taking any file in the folder would leak cordons between clusters that share the default one.

**Tests.** `TestACordonOutlivesTheDirectoryAndEveryGateway` and `TestAChangeJustAfterAResetKeepsTheEarlierOnes`.

**Cost.** A synced write for each change, which is waited for up to 0.5 s. Wiping the directory no longer clears cordons. A gateway that moves, with its folder, URL and key, to a cluster that has never had controls brings its old ones along.
