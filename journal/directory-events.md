# Directory events as differences

**Problem.** Each response of the watch took a gateway's lock, and each rebuilt its tables: 0.5 ms with 160 stages listed, and 3.5 ms with 2,000. When a zone returned, views were up to 33 s behind. Gateways also made events of their own, by writing their opinions into their records, and each listed all gateways every second for the live page. Both grow with the square of the number of gateways.

| Change | What it gains by itself | What it costs |
| --- | --- | --- |
| A watch reads ahead, and joins up to 512 events | A caller that is busy gets its backlog in one call. In a first try with 40 ms of lock wait, the lag behind 400 claims fell from 14.6 s to 51 ms | A goroutine |
| An event that touches no listed holder, and no machine of one, rebuilds nothing | 4 to 6 µs in place of about 300, for eleven events in twelve at the target | Two sets, remade with the view |
| Opinions are a note beside the record, which no watch follows | No event at all. Stages that list the gateways no longer read them either | One more read for `baton status`. In an outage, the live page lacks other gateways' last opinions |
| The reaper puts a holder's last load into its mark | No listing while nobody looks. The count of cut streams is also newer | Members of ea9b975e give none |

**Rebuilding the view for a cell's own events stays.** Health's machines and placement's seats could be kept up by differences too. But a cell's size is bounded, one rebuild serves a whole batch, and two ways to build the same tables could disagree.

**Opinions in the heartbeat** would need no new key, but would send up to 3 KB with every renewal. **Asking gateways for them** would make `baton status` depend on the nodes that it reports on.

**The live page still asks one other gateway every 5 s,** so that what a gateway saw outlives it, and the first gateway still polls the members. Neither grows with the fleet.

## Time under the lock

`go test ./internal/gateway/steer -run NONE -bench Level -benchtime 1000x`, in µs. Each is the least of five runs on four cores of a busy host.

LEVEL

**What still grows.** A new request asks one gateway in each other cell for its prefix, up to 1,000 requests a second. The benchmark has the questions, but not their writes or answers. A gateway's arrival remakes the list of contacts. Every 2 s a gateway copies and sorts all records to save its view, and the live page copies them after a batch of losses. The live page also has a watch of its own.
