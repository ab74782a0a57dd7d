# shellcheck shell=bash disable=SC2034
# A sixth of the target, with the same load on each machine. Most of what a fault costs is decided within a cell.
# Machines: 3 + 14 of 4 cores, then 7 + 21 of 8.
# shellcheck source=bench/fleet/plans/overlapping.sh
. "$(dirname "${BASH_SOURCE[0]}")/overlapping.sh"
gateway_machines=14 load_machines=7 stage_machines=21 zone_size=7
streams=16800 ramp=20 duration=250 profile_at=32
events='
30 calm none 0 0 0
45 sick gateway 3 1 10
65 power gateway 5 1 8
85 power stage 4 1 8
105 sick stage 10 1 8
125 power zone 1 1 15
165 power zone 2 1 15
205 kill all 0 0 2'
