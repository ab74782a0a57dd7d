# A slow gateway

## The problem

A gateway that lacked CPU or lost packets kept its streams, and went on getting new requests, since a proxy knew only its count of them. If it stalled for 350 ms it lost them all at once, and that crowd could stall the next gateway.

## What was built

- **The pulse tells the lag:** the longer of the wait for the CPU or the network, and the queueing on the links to stages. Under a squeeze that left 15% of the CPU it read 20 to 40 ms within 0.4 s, against 1 to 5 at the peers. With 15% of packets lost it read 200 ms, but only after a second.
- **A gateway that lags far behind a ready peer** gets no new requests, and loses its streams a few at a time. The next goes when one has had a token at its new gateway, so the pace is whatever the peers and stages can take: about 800 a second for each of two proxies.
- **A crowd of resumes takes turns,** 16 for each gateway. Each chooses its gateway when its turn comes, so a quick one takes more.
- **A stage finds a completion's bindings by its tag.** It had gone through all of them for each question and each resume, which was 19% of its time in the second after a gateway's loss. Its gain was not measured by itself.

## Figures

`gray-gateway`, shortened to 32 s, with a power loss added, on 32 cores. Each cell has the worst extra wait of each run, in ms. All versions have the stages' index. Commit 451377e2 has the switches.

| Version | 15% of its CPU | 15% of its packets lost | A power loss (its streams) |
| --- | --- | --- | --- |
| Silence of 350 ms only | 493; 931 | 815; 736 | 1,093 (2,773); 716 (2,576) |
| And [of 150 ms](noticing-a-silent-gateway.md) | 516 | 900 | 792 (2,047) |
| And lag moves streams | 173; 253 | 1,849; 738 | 856 (3,524); 413 (555) |
| **And resumes take turns** | 261; 852; 251 | 1,014; 445; 472 | 644 (3,490); 832 (3,515) |

One power loss of the last version hit a gateway that had been emptied, and is left out. Runs differ much, so only the direction is sure. The goal of 400 ms is met in two squeezes of three, and in no run with lost packets.

## Lag that was not the gateway's

- **Against the quickest peer,** each gateway on a starved host lagged in turn. It must now trail most ready peers, by their worst of about the last two seconds.
- **At full size, a slow stage machine made its gateways look slow,** since their links waited. Proxies moved 15,720 streams, which took the slow stages with them, and the worst waited 3.8 s. The links' wait now counts only up to four times the gateway's own wait for the CPU or the network. That has not run at full size. In one run on a busy host, a squeezed gateway then began to lose its streams after 1.1 s, where it had been 0.3. The squeeze cost 395 ms, and lost packets 1,061.

## Many proxies

At full size, the calm [moved 7,481 streams in 15 s](where-the-time-goes-2.md) for lags of 25 to 29 ms, and they waited 0.4 to 0.9 s. Each of 40 proxies moved 32 at a time: a gateway's whole load. In a zone's loss, proxies passed over survivors that lagged a little, and two or three gateways took a cell's crowd.

Three rules were added. **None has been measured on real processes.** The figures are from `lag_pools_test.go`, with fake gateways and a fake clock.

| Rule | Case | Before | After |
| --- | --- | --: | --: |
| All pools together move 64 at a time, each by its share of the gateway's streams | Moved at once by 8 pools | 256 | 64 |
| Streams stay until the lag, summed over ticks, is what the pool's moves have lately taken | Moved by a second lag of 28 ms for 1 s, when moves take 900 ms | all 64 that were left | 0 |
| A lost stream takes the shortest wait: the lag, plus 1 ms for each resume that all pools are likely to have in line | Of 400 resumes, sent to the one of two survivors that lags by 30 ms | 0 | 120 to 200 |

Two pools move as many at once as they did, so `gray-gateway` should keep its pace. New requests still go elsewhere at once.

A higher limit for lag was not tried: a gateway with 15% of its CPU reads 20 to 40 ms, as the calm's did. Nor was a lower one for new requests, which would take conversations from their prefixes on any busy host.

## Clients without a proxy: hand-offs came too late

Commit 8d7b6039 has a gateway hand resumable streams off by itself, while its CPU is taken from it and most peers on other machines are four times as quick. It was taken out again.

| `gray-gateway-direct`, shortened; worst extra wait, ms | 30% of its CPU | 15% |
| --- | --: | --: |
| Without, on a quiet host | 578 | 3,586 |
| With, on a host that withheld CPU | 1,966 | 7,100 |

Those runs cannot be compared, and a second one with it starved the referee. But the cause showed: the first hand-off came 0.8 to 2.3 s after the squeeze, and in one run not until it had ended. Looking at itself, asking its peers and ending a stream each need the CPU that the gateway lacks. New requests were still refused. The judge has to be outside: use a proxy or the Go client.

## What stands in the way

- **Lost packets** show in the lag only after 1.4 s, and one connection carries up to 1,024 streams, so TCP's timer stalls them all at once. Two later runs cost 540 and 1,223 ms, and their squeezes 235 and 1,158. The second had a starved host.
- **A crowd is bound by the gateways' CPU,** at about 1,000 resumes a second each.
- **A calm run can still cut streams.** A pool learns what a move costs only by moving some, and a small lag that lasts a second or two outweighs any move. Shares are rounded up, so over 64 pools move one each.
- **With many proxies, a gateway that is truly slow is emptied more slowly than before,** and takes part of a crowd if its lag reads low.
- A gateway that has been emptied fills again only with new requests.
