# Where the time goes: the fourth table

## The questions

[The third table](where-the-time-goes-3.md) left three causes that only uneven machines show: proxies' moves that do not pay, one starved gateway in a zone's loss, and the tail of leaving a slow stage machine. `bench/fleet/plans/two-cells.sh` asks of each fix whether it holds on separate machines, and what the last streams wait for then.

Two cells seldom have a badly starved host, and a restart depends on the number of names. So `rested.sh` at full size asks what the release costs the last stream of 100,000, and whether a fleet that is killed whole is back within 30 s. On the same machines, `more-load.sh` asks whether 200,000 streams now run with no refusal.
