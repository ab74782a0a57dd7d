# The Helm chart

## The problem

The plain manifests described one model of four stages. Another depth meant edits in three files, and a second model meant copying them all. Nothing scraped the pods. The tests applied the files to an API server with no nodes, so they could not show what a rollout costs.

## Choices

| Question | Kept | Not built, and why |
| --- | --- | --- |
| The plain manifests | They are gone. The chart keeps the names and selectors of their directory and services, so Helm can take those over | Generating them would keep a second copy and a check that it is fresh. Their users must start new pods beside the old anyway, since the protocol has changed |
| The alerts | The chart has a link to `deploy/alerts.yml`. Helm mentions the link at each run | A copy would drift |
| Several models | The main service leads to one model, and the chart refuses to guess which. The proxy serves all | A service over all gateways would send requests to the wrong model |
| The proxy | It is off by default, and has its own service | As the main service, it would add a hop for everyone, and its death cuts requests as a gateway's does |
| Zones | Kubernetes copies the node's label to the pod | An init container would need an image, and the right to read nodes |
| Spreading | A constraint for hosts, and a preferred anti-affinity for zones | With two constraints, the scheduler scores no node that lacks a zone |
| Disruption budgets | One for each Deployment | With one for all stages, a node's stages leave one by one, and a broken model blocks every drain |

The chart refuses two changes to a running cluster: a model's depth, and the number of members. It cannot see a change of weights or protocol inside an image, so the guide has steps for those.

## On real pods

`make test-pods` runs three kubelets of Kubernetes 1.34, with kube-proxy and a name server that caches for 30 s. Sixteen clients that never retry compare each answer with that of a cluster outside Kubernetes. Beside them, `baton bench` checks every token of 32 streams. All of it shared four cores of a busy host, so the waits are upper bounds.

| Change | Seconds | Requests | Failed, refused or wrong | Longest extra wait, ms |
| --- | --: | --: | --: | --: |
| From 4184008's manifests to the chart (another run) | 209 | 1,322 | 0 | 316 |
| Drain a node | 47 | 462 | 0 | 43 |
| Roll every pod | 154 | 1,499 | 0 | 82 |
| Stages with a wrong setting, and back | 59 | 579 | 0 | 54 |
| Gateways with a wrong setting, and back | 60 | 559 | 0 | 59 |
| An image that cannot start, and back | 58 | 569 | 0 | 44 |
| Add a model | 45 | 452 | 0 | 54 |
| Turn autoscaling on | 7 | 54 | 0 | 25 |

Other runs of the roll had waits of 89 and 122 ms.

With no `preStop` pause and a grace period of 1 s, the drain failed 5 of 123 plain requests, and the test failed. `baton bench` saw none of that, which is why the plain clients are there.

These were tried once by hand:

- The guide's steps for two protocols side by side failed none of 665 requests.
- The Python example served from an image of its own, with a read-only root.
- The Prometheus Operator 0.85 made a configuration from the chart's monitors and rules. With it, Prometheus 2.34 scraped all 11 pods and fired no alert, and each of the dashboard's queries gave data.

The dashboard has not been opened in Grafana, and no autoscaler has been driven by a metrics adapter. The test's nodes do not enforce pods' limits.

## What was wrong

- In one run the audit reported three replies from an older epoch, each about 0.3 ms late and all at one process. That process had paused for 480 µs between reading the two clocks in its record's header. Every pod has its own host name, so the audit aligned it by that header alone. With the header corrected, the same record passes. A header now takes the closest of five readings.
- The Dockerfile copied `baton`, but archives now have `bin/baton`.
- The autoscalers added half again to a figure that already includes room for a loss.
- Our first guide put the operator's token in the secret from a file. The Prometheus Operator keeps its newline, and every scrape failed. The guide now passes it as a literal.
- A schema can forbid a flag, but Helm then says only "false schema". The template refuses such flags instead, by name.
- Our first bad image slept and ignored SIGTERM. The rollout halted as it should, but after the rollback those pods waited out their grace period of 16 minutes, and the test gave up. It now uses an image that cannot start.
- After a drain, two of a stage's three replicas share a zone until the next rollout. Kubernetes does not move them back.
