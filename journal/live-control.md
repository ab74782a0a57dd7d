# Cordons and shares that need no restart

An operator could not take a host out: `drain` took one name, and a process that a supervisor restarted got work again. A canary's share was a flag of the proxy, and a proxy that drained kept its port for as long as its longest stream.

## Where the settings live

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Tell each process that it is cordoned | A process that starts later does not know, and neither does one that was frozen |
| A name for each cordon | Names have leases, and somebody would have to hold them |
| A key for each cordon | Two operators could each leave one replica, and together none |
| **One value, changed by compare-and-swap** | The check for the last replica runs inside the swap |

Gateways read the value every 400 ms. A watch would be quicker, but it needs the same read to notice a frozen member, and a second is soon enough. Stages and proxies never read it, so the cost grows only with gateways.

The value has a serial that starts from the time. A gateway that finds a lower one than it has seen writes its own back. Without that, a wiped directory would silently uncordon a machine that is being repaired. One gap remains: a change made on the empty directory, before any gateway has read it, replaces the earlier ones.

## A cordon is a drain that can be called off

The gateway already had one fact, `Leaving`, behind which work and copies move away. It was sticky. It is now true while the holder drains or its place is cordoned, and no other rule changed. A cordoned gateway likewise does all of its drain but leave.

So a cordon is as strict as a drain. If the other replicas die, running streams may use the cordoned one, but new requests are refused. Serving them there was the alternative, but then `--force` would mean nothing, and a machine that is about to be switched off would collect work.

Cached prefixes stay on a cordoned stage, since handing them on is part of its exit. Conversations that had them there pay one prefill. `drain --host` hands them on.

The command asks each gateway what it still has at the place, and whether it knows of the cordon. The load in the directory would not do: it is up to half a second old, counts no standbys, and is also zero before a gateway has heard.

## Shares

A proxy has no key and no directory, so the share comes in the pulse. The first design sent all shares and took the highest serial. That is wrong for a proxy in front of two clusters, where one's serial would hide the other's shares. Each gateway now speaks only for its own version.

The Go client shares that code but has no conversations, so all its requests would have fallen in the first version's part. It ignores the pulse's shares.

## A near miss

Every flag can come from the environment, and an operator's shell has usually read the node's settings. `baton drain` with no name would then have drained `$BATON_ZONE`. These flags are read only from the command line.
