# A slow gateway

## The problem

A gateway that lacked CPU or lost packets kept its streams, and went on getting new requests, since a proxy knew only its count of them. If it stalled for 350 ms it lost them all at once, and that crowd could stall the next gateway.

## What was built

- **The pulse tells the lag:** the longer of the wait for the CPU or the network, and the queueing on the links to stages. Under a squeeze that left 15% of the CPU it read 20 to 40 ms within 0.4 s, against 1 to 5 at the peers. With 15% of packets lost it read 200 ms, but only after a second.
- **A gateway that lags far behind a ready peer** gets no new requests, and loses its streams 32 at a time. The next goes when one has had a token at its new gateway, so the pace is whatever the peers and stages can take: about 800 a second for each proxy.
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

## What stands in the way

- **Lost packets** show in the lag only after a second, and one connection carries up to 1,024 streams, so TCP's timer stalls them all at once.
- **A crowd is bound by the gateways' CPU.** On a busy host, 830 resumes took a gateway with two cores 0.5 s to accept.
- **Clients without a proxy** get nothing from this. Their gateway would have to compare itself with its peers, hand streams off and pass new requests on.
- A gateway that has been emptied fills again only with new requests.
