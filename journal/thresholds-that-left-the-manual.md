# Thresholds that left the manual

A model tester found the manual full of riddles. Many were thresholds that no user sets or sees, written out as prose. The manual now says what a user will see, and what to do. These are the passages that were cut or shortened for that, as they stood at 9e450a17. The constants in the code are the authority.

Two rows of the limits and one of the cells' described the votes that [the book of answers](book-of-answers.md) replaced. They were deleted.

The aim was 22,000 words, and the manual still has about 38,000. Most of the rest is reference: fields, limits, errors, protocols, steps of guides and 3,500 words of known issues. Reaching the aim would take dropping whole pages, or having fewer features and bugs to describe. [Ten pages went later](a-manual-by-reader.md), among them some that are named below.

## `docs/limits.md`

- Their streams that wait to be accepted: 4,096: Each connection adds one at a time.

## `docs/detection.md`

- Has a slow engine: Calls that take ten times its peers': Once its calls have been that slow for 200 ms.
- Is stuck: A call that takes ten times its expected time plus 1 s, or 11.5 s if that is less: At once, except the streams in that call.
- One that must keep its work is passed over for new standbys, and no stream moves to it for the sake of balance.
- A busy gateway takes little longer, since it goes by what has reached its sockets. Lost packets add no time: for a machine that loses some, witnesses make more dials side by side, and all must fail. Two things that the gateway has measured do add time:
- A machine that has paused and come back in the last seconds gets three times the length of those pauses, up to 1.7 s. One whose host withholds half of its CPU gets about 0.3 s more. Neither applies if its whole zone is silent.
- When most machines answer late, or lose over 2% of their packets, all times grow with how late they are, up to 3 s.
- Once two machines of a zone are silent and none answers, all its stages are judged together, also by gateways that have no work there. New standbys then wait for 0.6 s, and for up to a second while many of a gateway's streams wait for replacements.
- A request's trace says what each verdict waited for last.
- Permits grow where many stages share a core: to 320 ms for eight that each serve five gateways. A stage that is reached, but has no lease or sends no heartbeat by any way, loses its work after 1.8 s. A stage keeps its work if it has no peer, or if it answers before its last permit has ended.
- A gateway that misses most machines blames none of them until its lease is renewed. If only gateways of its own machine or zone renew it, it waits 3 s.
- Meanwhile its streams pause within a second, since their clients may be resuming elsewhere. They also pause for the last 0.6 s of any gateway's lease, so that no step is under way when that ends. If the lease is not renewed for about 3 s, the gateway cuts the resumable streams and refuses new requests.
- While the directory is down, an idle gateway polls one replica of each stage twice a second. So it refuses requests within 3 s of losing them all. A gateway that is late itself waits for four of its own round trips, and for as long as the connections that it began together are still being made.
- A resume waits for each stage of its stream's cell until that answers or would lose its work, since any of them may have its newest results. If its gateway had given a stage up before the resume came, witnesses confirm that, which takes about one permit.

## `docs/cells.md`

- A gateway is short of CPU: It waits longer for the others, in step with its own delay, and borrows nothing for a stage that is only late.
- Asking takes a round trip, 50 ms at most
- Stages are starting by the dozen, in a gateway's first minute: The gateway connects to no more of them until a second after the last, and gives 503 if it has not served yet. This needs six gateways or 160 stages.
- Gateways are still starting: Each uses only its own cell. Once none has come for 5 s, or after a minute, cells with too few gateways are joined.

## `docs/proxy.md`

- While every gateway is full, the proxy repeats their latest refusal itself, for each API key and tier that they mostly refuse. It still passes on about twice as many requests as they accept, and tells them how many it has refused, so that their metrics for scaling stay right.
- A stream that has lost its gateway asks the others at once. If none takes it, it waits in a line for its API key, tier, version and cell. All lines together send about 400 tries a second, and each resume that is accepted lets four more streams ask.
- A gateway *lags* if it lacks CPU or loses packets, so that its tokens wait for over 25 ms, and four times as long as at most peers that have room. It then gets no new requests. A stream leaves it once its tokens are 100 ms late. All proxies together move 64 at a time, or more if packets are being lost.
- The proxy opens each shared connection with some request's API key. If that key is removed, the connection finishes its requests, and the proxy opens another.

## `docs/capacity.md`

- Copies take what tokens leave of the network. They reach its rate in about a quarter of a second, and slow down when round trips queue or cores are short. `baton_stage_uncopied_bytes` shows what is left.
- A long prefill slows down if it gets over a second ahead of its standby, unless a new standby is catching up. A drain waits for new standbys, and so does the first token after a long cached prefix. They wait up to four minutes while the copy advances, and 15 s if it does not.
- Gateways that want the same room take turns, so a burst is admitted as it would be at one gateway. Such a request waits a few round trips for its answer. Stages that share cores also share their room for prompts.
- What it keeps for resumes stays in memory: about 4 bytes for each token of the last 37 s, and any log-probabilities. If accepted work needs that memory, the gateways keep it instead, up to 16 MiB for each stage.
- It writes only what the disk takes in about 25 ms, and then waits for it, so a directory member can share the disk.
- The first two such requests at a stage may still count in full.

## `docs/bad-requests.md`

- When a batch fails, each of its requests goes on at another replica. After each further failure it runs in a smaller batch, and at last alone. Two new tokens clear its record. Failures are counted for each stage, across all gateways.

## `docs/guides/machines.md`

- Past demand loses half its weight every 7 s, so the figure reaches 0

## `docs/guides/overload.md`

- Once a key has had over 32 refusals, for longer than `--queue-time`, its requests are refused at once, until 3 s pass with no refusal.
- A quarter of a gateway's streams, and over 50, have waited for a second, as after a restart of all stages

## `docs/testing.md`

- When it replays a workload, processes pay for their CPU, and gateways for each turn of their lock, so it can show one that falls behind.
