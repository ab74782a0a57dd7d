# A newcomer's trial

A model played a platform engineer who knows vLLM and Kubernetes. It read only the manual and `deploy/` before it ran the commands, from a fresh clone and from the release archive of 198eceef. No person has made this trial.

## What worked as written

- The README's commands. The trained model was ready in 20 s, on another port, and gave the same 938 bytes with and without the kill.
- Deploying, with the units' commands run by hand on three addresses of one host. Then cordons, a host's drain, and the return of two members with empty disks.
- The rollout's commands, traces, tiers and usage.
- A key file with a byte order mark, CRLF, a tab and comments. Seven wrong forms of a key's line each got an error with its line number.
- The chart rendered the guide's values, also with a byte order mark and CRLF. It named the mistake in four wrong files.

## Where it was stuck or misled

| What happened | What changed |
| --- | --- |
| With no quorum, `trace` found nothing. Under `up`, it called a running request `interrupted` | It asks the gateways that `status` knows, or `--gateway` |
| With no quorum, `status` took 4.1 s. It waited 2 s for the directory, and then a gateway did the same | The two waits overlap, and it takes 2.5 s |
| It then said `0/0 directory members` | It says `0/?` |
| "a --gateway can show the cluster, but: no gateway is known" | The error says what to give |
| `BATON_ZONE=rack1 # mine` became a zone of its own, with no error. systemd keeps such a comment in the value, so standbys could have stayed in one rack | A host or zone with a comment or white space around it is refused |
| In a shell that had not read `baton.env`, `status` advised starting `baton up` | It also names `--directory` |
| `baton.env` did not show how to write an engine's command, or that the units cannot read `/home` | It has an example |
| `pip install` took two minutes and 5.8 GB, with CUDA, where the README speaks only of 270 MB | The engine's page says so |
| The Kubernetes guide used `baton:1`, but had no command that builds it. It did not say where replicas or weights go | It does now |
| The rollout guide did not say that the proxy and the gateway run until they are stopped, where the proxy listens, or how to see the split | It does now |
| Guides use "node", "resume", "cursor" and "guest", which the table of terms lacked | It has the first three, and "guest" links to its definition |

## Left as it is

- `move`, `scale` and `drain NAME` print nothing when they succeed.
- A chart entry with no `engine` and a name other than `fake` or `tiny` renders. The stage's own error names the cause, and the chart cannot know an image's models.
- `status` with no key, against a cluster with one, prints etcd's transport errors before its hint about `--key`.

## The reference against the program

Every baton flag and variable that the manual names is in `--help`. Defaults, and most limits, were compared with the constants in the source. One was wrong: a gateway's network counts as full when a tenth of its writes are held up, and only at times a fifth.

Prometheus scraped 19 processes with `deploy/prometheus.yml`. All 23 of the dashboard's queries returned data, and no alert fired. It had every metric that the manual names but three, which are in the source and need batch work or an unserved share.

The manual's goal was 11,500 words, which it misses by far. What was cut was said twice, or is a threshold that its constant explains. Most of the rest is steps, formats and limits that have no other page.

## Not tried

systemd, real pods, HAProxy, an upgrade, moving a member, a machine that computes wrongly, and OpenTelemetry. Grafana could not be installed, so the dashboard has still never been opened in it.
