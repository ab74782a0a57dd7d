# After a short outage, a gateway rationed tokens and refused requests for good

**Found by** a model tester, in the fix of [flooded-gateway](flooded-gateway.md).

**How it showed.** 150 streams made 5,700 tokens a second, and their clients lost 2% of packets. For 4 s they lost half. From then on the gateway wrote 1,000 tokens a second and refused every new request. With no steady loss it refused for 36 s.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The ration was cut whenever 2% of writes were held up, also where no cut could cure that. The rate of writes had the same trap at 10%, which 8% of lost packets reach | One limit for both: a tenth, beyond the share that cuts have not cured |
| The ration grew by a tenth each second, however far an outage had pushed it down | It doubles each second if it is well under what the network carried before, and there is no crowd. A doubling that meets loss halves that memory, so a network that has shrunk is not flooded again and again. Other growth speeds up after 5 s |

**Test.** `TestAGatewayOpensSoonAfterItsNetworkRecovers` and `TestANetworkThatHasShrunkIsNotFloodedAgainAndAgain`. On real processes, one run each:

| Trouble | Refusals after it |
| --- | --- |
| 4 s, with a steady loss of 0, 2 or 8% | 7 s |
| 4 s, with 1% and one client that loses half | 7 s |
| 1 s, after which a loss of 3% stays | 4 s |
| Four times 4 s, 3 s apart, with 4% | 21 s |

**Cost.** On 16 Mbit/s that only clients' tokens use, a standing ration carries about 4,150 tokens a second where it carried 5,050, since it is cut later and deeper. Outages that keep interrupting the recovery look like a network that has shrunk.

**What did not work.** Cutting by the share that was held up, and not twice that, won little of the cost back, and left 21 of 500 streams silent for over 2.5 s. The samples understate a bad loss, since they leave out clients that have been silent for a second.

Allowing for the network's own loss after every cut in the rate of writes, and not only once there is a ration, doubled the mean loss on `gateway-cable`, and two runs of five lost streams. With the present rule one of four lost 13, in the seconds before the throttle began. The code before this fix lost 4 in one run of three, so that cable still loses a few streams now and then.
