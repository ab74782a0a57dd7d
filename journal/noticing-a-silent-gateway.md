# Noticing a silent gateway

## The problem

A proxy left a gateway once its pulse had been silent for 350 to 400 ms. That was most of what a gateway's power loss cost, and it came on top of a zone's. Stages are given up after about 200 ms.

## Options

| Option | Why it lost |
| --- | --- |
| A shorter limit for the pulse | One connection can stall for TCP's 200 ms after two lost packets in a row. At 0.5% loss and 20 beats a second, that is about every ten minutes for each pair of a proxy and a gateway (arithmetic) |
| A faster pulse | It helps TCP only while its window is open, and an idle connection's shrinks with each loss. Each proxy would also read twice as many lines from 84 gateways |
| Ask the kernel whether a probe was acknowledged | It tells a dead machine from a frozen process, but streams should leave both |
| **The pulse and the streams stop together** | Chosen |

The others were argued, and not built.

Streams have other connections than the pulse. If they have had no gap of 150 ms for a second, and then all stop for that long while the pulse does too, two connections would have had to stall in the same moment. A gateway with few, slow streams keeps the 350 ms, and has little to lose by it.

The first version asked for a token in every tick of 50 ms. But a gateway's streams share few replicas, and so arrive in batches: one of two proxies missed the rule, and waited 400 ms. With that version a gateway machine's loss in `zone-with-proxies` cost 621 ms, against a goal of 400. False cuts at 0.1 to 0.5% loss have not been counted on real processes.

## The risk

A gateway's lock stops its tokens and its pulse alike, and a large failover can hold it for over 150 ms. Cutting its streams then would send a crowd to peers that are in the same state. So a pulse sends a space at each of the first three beats that its reading waits. A proxy takes that as a sign of the process, and not as a line: a stuck gateway is still left after 350 ms. Older proxies read the spaces as the start of the next line.

Repeating the last line was tried first. It would have hidden a stuck gateway for 150 ms longer.

A crowd of resumes can stall the whole process, spaces included. On a busy host, one run cut 1,117 streams that had just resumed, and waited 4.8 s. So a gateway that has been sent a resume keeps the 350 ms for the next second, and resumes now [take turns](a-slow-gateway.md).
