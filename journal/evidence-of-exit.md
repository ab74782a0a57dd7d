# Evidence of an exit, and handshakes that cannot be relayed

## An exit

**Problem.** A gateway took the orderly close of a silent side connection for a stage's exit, and gave the stage's work away at once. A TCP proxy that closes idle connections does the same to a live stage, so a step could run twice. Without any such signal, every kill costs a permit of 120 ms.

| Option | Verdict |
| --- | --- |
| Redial after the close, and vouch if refused | Not enough alone: a proxy that dies closes and refuses too |
| Both ends report the same pair of addresses | Loses NAT, and a transparent sidecar can keep addresses |
| A pidfd | Only on one host, and in one PID namespace |
| Compare TCP sequence numbers | Reading them needs `CAP_NET_ADMIN` |
| Send an urgent byte, which proxies do not forward | It meddles with the stream that the proxy is copying |
| Ask for an odd segment size in the SYN, and have the listener report what it got | Chosen, with the redial |

Only the chosen design was built. A router or NAT passes the SYN on, and clamps only large sizes. A proxy opens its own connection, with its own size, whatever addresses it uses. So a reported size of 731, less options, shows that one connection joins the two kernels. The redial then covers a close that a middlebox forged. A middlebox that copies the SYN's segment size, forges a close and also refuses the redial would still pass.

The redial can reach the dead process's listening socket before the kernel has closed that too. It is then reset, which also counts.

From SIGKILL to the verdict, over a veth pair between two network namespaces, 100 kills each, on a busy shared machine:

| Path | Vouched for | Median | p90 |
| --- | --: | --: | --: |
| Direct | 100 | 1.7 ms | 3.8 ms |
| Through DNAT | 100 | 1.5 ms | 3.4 ms |

No real service mesh was tried, only a proxy that copies bytes. macOS was not tried: if it does not put the size in the SYN, it waits for the permit.

## A relayed handshake

**Problem.** With a key and no TLS, whoever took a dead node's port could pass a dialler's handshake on to any live node, and then write frames to it.

The listener now states its advertised address under its proof, and the dialler gives its own proof only if that is what it dialled. Binding the sockets' addresses would have broken NAT and proxies. Binding the node's name would have put names into the transport. A MAC on every frame is what `--tls` is for.

The cost is that the listener must be told its address, through `transport.Advertiser`. If a wrapper hides that, the listener states the connection's own end, which is right for direct connections.
