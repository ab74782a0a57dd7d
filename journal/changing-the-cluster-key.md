# Changing the cluster's key

**Problem.** Changing the key took a second cluster. Four things derive from it: the link handshake's secret, the TLS identity (links and directory), the operator's token and the cursors' secret. Stored chunks, strikes and the directory's data do not.

| Option | Why not |
| --- | --- |
| The directory hands out the new key | Whoever holds the old key would get the new one, and a leak is the usual reason to change it |
| Two rounds, in which each side shows both keys | TLS shows one certificate, and a cursor has room for one signature |
| Reload the file, as for API keys | Each connection made under the old key would have to be found and cut, and Raft reads its trusted authorities once. A restart does both, and already fails no request |
| A second flag | Every unit file and manifest would change in each round |
| Three rounds of restarts, with a second key in the file (chosen) | |

The price is that each stage loads its weights three times.

**The file.** The second key follows the word `accept`. Two bare lines would be shorter, but white space is ignored so that a wrapped key opens, and two keys joined by mistake should stay an error.

**Links.** The handshake did not change. The listener proves its own key, and the dialler answers with whichever of its two that was. If the dialler answered with its own, one that was a step too far would be refused after `Dial` had returned, and would see only a closed connection.

**The directory.** Each side shows its own certificate and accepts either. Raft dials with etcd's own TLS settings, so both certificates go in its file of authorities. A refused side gets only TLS's "bad certificate", so the likely cause is added to that text. In TLS 1.3 the refusal comes after the client has begun to write, and one `status` reported only three broken pipes. So a client now leaves it to its reader to report a hang-up.

**Cursors.** An unsigned resume works too, so a test under plain load passes even if the second secret is ignored. The test therefore revokes the stream's API key before it kills the gateway.
