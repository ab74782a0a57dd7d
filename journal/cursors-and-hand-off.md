# Signed cursors, and a drain that hands streams off

## What a cursor binds

A resume at a gateway with another `--work` completed with half of each model's answer, because the tag left the model out. A cursor now binds the model's fingerprint, the client, the prompt, the sampling, `ignore_eos`, the stop strings, a digest of how the tokenizer spells its vocabulary, and the tokens seen. The old digest was an invertible 64-bit mix, which is no basis for a signature, so it is now a SHA-256 chain.

The check and the signature are separate fields. With one keyed field, a change of the cluster's key or a gateway with no secret would end every resume. With two, those only lose the privilege of not being refused for load. `max_tokens` is under the signature alone: changing it joins no answers, but would turn a small accepted request into a large one.

Cursors of the first version do not name their model, so taking them would keep the fault. They get 409. Old gateways finish their streams in a drain, so an upgrade meets such a cursor only if an old gateway dies during it.

With no cluster key there is nothing that gateways know and clients do not. If there are no API keys either, all clients are one, and a fixed secret costs nothing. With API keys, a fixed secret would let any client jump the queue, so resumes get no privilege.

## Replay

An age limit alone bounds nothing, since each resume brings fresh cursors. So the cursor counts its resumes (32), and each gateway counts those of one completion (4 in two to four minutes). A count shared through the directory would be exact, and would put a write on the path of every resume just when a gateway has died. It was not built.

## Hand-off

The first version cut every resumable stream that had a token, and refused all requests. An existing test then failed: its client knew one gateway's URL, and lost a stream that used to finish. Now a resume that comes back to a draining gateway is accepted and finished there, and the gateway stays 250 ms for such clients. Clients that know another gateway try that first. A load balancer that still sends a resume back makes the drain as long as it used to be.

A stream with no token is handed off only if its client says that it keeps the start cursor. Others would return as a new request, and could be refused. [A crowd of resumes](crowd-of-resumes.md) has the timing of the cuts.

## HTTP/1.0

An HTTP/1.0 body ends when the connection does, so nginx 1.22, which speaks 1.0 to its upstream by default, passed a cut stream on as complete. A zero `SO_LINGER` would turn a kill into a reset, but a TCP proxy in between may turn that back into a clean close, so it was not tried. Such streams are refused. Through nginx 1.22.1, a stream gets 426 by default, an unstreamed request works, and with `proxy_http_version 1.1` a kill makes curl exit 18.
