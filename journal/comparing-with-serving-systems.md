# Measuring Dynamo and Ray Serve

## The problem

All that we knew of other serving systems had been read. The goal was to be twice as good as the best of them on each row. [The comparison](../docs/comparison.md) has the figures.

baton meets that goal on two rows: a frozen worker (0.28 s against 1.07 s) and, with the proxy, a dead front end. It ties on a killed worker, on a drain and on throughput. With defaults it loses both rows about the store. A stream stops once its 2 s lease has run out, whereas the peers go on for tens of seconds.

## Wrong guesses

- We took Ray Serve for slow. Its Python proxy is, at 2,000 tokens a second, but with HAProxy and its throughput flag it passes on fifty times that. The two were not measured apart.
- We expected Dynamo's migration to cover a freeze. It does so only with `DYN_HTTP_BACKEND_STREAM_TIMEOUT_SECS`, which is off by default and counts whole seconds.
- We gave tuned baton the peers' ten-minute lease, and it had not started after 50 s. A new directory waits one lease before it grants a name. The tuned setup has 15 s for that reason. With 2 minutes, three runs lost nothing when the store was killed.
- Doubling the load stepped over Dynamo's peak, so the ramp now grows by a third above 1,024 streams.

## Settings tried for Dynamo

These are single runs on four busy cores, with the doubling ramp. Every tuned run filled its core at 2,048 streams, where 51,200 tokens a second were offered, so small gains could hide.

| Setting | Tokens a second |
| --- | --: |
| Defaults | 64,000 |
| Tuned for faults | 51,000 |
| That, and responses over QUIC | 50,000 and 51,000 |
| That, and one runtime thread | 48,000 |
| That, and the `basetenkenizer` tokenizer | 51,000 |

QUIC also made a killed worker cost 1.08 s in place of 0.1 s, so it was left out. Nothing that we tried beat Dynamo's default throughput. Its KV router and its NATS planes were not tried.

## Installing and confining the peers

Dynamo 1.6.1 needs a release of `aisimulate` that PyPI has only as a placeholder, whose build downloads from NVIDIA's own index. The comparison installs wheels only, and 1.6.0 is the newest release that allows it.

Turning Ray's usage reports off does not keep it quiet. Its source shows that it still asks the clouds' metadata servers where it runs, unless its home has a cluster file. A trace of its system calls showed that it also tries to report, once, that reports are off. `ray.go` turns off both. Each trial also has only loopback, and a resolver on loopback.

## What is left

The throughput of baton with its proxy varies twofold between runs, and we have not found why. The proxy and the gateway share the one core there.
