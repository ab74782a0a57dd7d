# With no key, 48 KB made the proxy take 2 GiB

**Found by** a model tester (report "guards").

**How it showed.** A gzipped chat whose content was millions of tiny objects took 2 GiB before its 401. Forty unfinished gzips held the whole budget for bodies, and connections with only headers held every place. Through the proxy, a stranger also read a keyless gateway's models and metrics.

**Cause.** The proxy has no list of keys, so it read, unzipped and parsed everything, and left the check to a gateway. It decoded content into a tree. For strangers it let one gateway speak for its model, and it checked a cleaned path but sent the raw one.

**Fix.** A small body is read before the request takes a place. A large or gzipped one is read only after a gateway has accepted the key. Keys share places and memory as at a gateway, large bodies are parsed in turns, and content is hashed token by token. Every gateway is asked whether it has keys, a keyless one refuses a stranger's GETs too, and unclean paths get 404.

**Test.** Those of `proxy/guards_test.go`.

**Cost.** One more round trip for a key's large request, once in 10 s. One key can have 8/9 of the proxy, and no longer all. A request whose small body is still on its way when a drain begins gets 503.

**What did not work.** Asking `/v1/models` about a key would have turned away a revoked key that may still resume.
