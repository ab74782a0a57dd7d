# A name server's trouble

## Problem

With three members known by name, four things went wrong.

| Trouble | Result | Cause |
| --- | --- | --- |
| The name server fell silent, and one member died | Streams failed, though two members served | Nodes had never needed the other names, and only Raft remembered addresses |
| The first of two name servers was dead | No stage could start | The dial's 2 s included the look-up, which took 5 s |
| Members were rolled while names were cached for 30 s | Streams stopped | Every cached address was dead before the first new one was given out |
| Gateways were rolled in the same way | The proxy's requests failed | The same |

## What changed

Package `hosts` dials for the directory's clients and members, for links and for relayed resumes. Each dial starts a look-up that may outlive it. If the name has had addresses, the dial waits 50 ms for the answer and then uses those. A client also looks up all members when it opens, and about once a minute. This replaced Raft's own memory of addresses (43 lines) with about 175, of which 35 try a name's addresses side by side, as Go's dialer does only for names that it looks up itself. The first row's longest wait is now 46 ms, and the second row's stage serves after 5.2 s, in one run each.

No program can learn an address that its name server withholds, so the last two rows are mended in the manifests, with `minReadySeconds: 35`. The longest wait was then 29 ms, and 286 of 286 requests completed. A rollout of three gateways takes about two minutes.

| Option | Why not, or why |
| --- | --- |
| Fall back only after the look-up has failed, as Raft did | A silent server would add more than a lease to each new connection |
| Use the remembered address first, and refresh it afterwards | The first dial after each change would go to the old address, even with a healthy server |
| Store addresses on disk | Stages may have no disk, and an old file is a second source of truth |

## What is left

A process that starts needs one answer for each name. So does one that first dials a peer that advertises a host name, which the manifests avoid by advertising addresses.

A remembered address may have passed to someone else, which is why [an earlier fix](bugs/cut-while-names-fail.md) kept this to Raft. But members and nodes have a key unless they are on loopback, and an operator's etcd has its certificate. Only with `--etcd-plain` could a node reach another etcd unawares, at the last address of a member whose name no longer resolves.
