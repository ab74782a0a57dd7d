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
| With no quorum, `status` took 4.1 s. It waited 2 s for the directory, and then a gateway did the same | The two waits overlap |
| It then said `0/0 directory members` | It says `0/?` |
| "a --gateway can show the cluster, but: no gateway is known" | The error says what to give |
| `BATON_ZONE=rack1 # mine` became a zone of its own, with no error. systemd keeps such a comment in the value, so standbys could have stayed in one rack | A host or zone with a comment or white space around it is refused |
| In a shell that had not read `baton.env`, `status` advised starting `baton up` | It also names `--directory` |
| `baton.env` did not show how to write an engine's command, or that the units cannot read `/home` | It has an example |
| `pip install` took two minutes and 5.8 GB, with CUDA, where the README speaks only of 270 MB | The engine's page says so |
| The Kubernetes guide used `baton:1`, but had no command that builds it. It did not say where replicas or weights go | It does now |
| The rollout guide did not say that the proxy and the gateway each need a terminal, where the proxy listens, or how to see the split | It does now |
| Guides use "cursor", "guest" and "store", which the table of terms lacked | The table has them, or the page links to the definition |

## Left as it is

- `move`, `scale` and `drain NAME` print nothing when they succeed.
- A chart entry with no `engine` and a name other than `fake` or `tiny` renders. The stage's own error names the cause, and the chart cannot know an image's models.
- `status` with no key, against a cluster with one, prints etcd's transport errors before its hint about `--key`.

## Not tried

systemd, real pods, HAProxy, an upgrade, moving a member, a machine that computes wrongly, and OpenTelemetry. Grafana could not be installed, so the dashboard has still never been opened in it.
