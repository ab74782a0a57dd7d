# Where the time goes: the third table

## The questions

[The second table](where-the-time-goes-2.md) left four causes: what a resume costs its gateway, streams that leave a slow stage late, proxies that move streams in the calm, and a restart of everything. One host has no uneven machines, no real round trips and no gateway with four cores of its own, and it showed none of the four.

The first three are decided within a cell. So `bench/fleet/plans/two-cells.sh`, a sixth of the target, asks: with each fix, what do a zone, a slow machine and the calm cost, and what do the last streams wait for then? A restart depends on the number of names, so only `rested.sh` at full size can answer whether the fleet comes back. It also gives the last stream of 100,000. On the same machines, `more-load.sh` then asks whether 200,000 streams run with no refusal, and what gives first.
