# shellcheck shell=bash disable=SC2034
# The target's machines, with about a minute of rest after each large event. The last is a cold start under load.
# shellcheck source=bench/fleet/plans/overlapping.sh
. "$(dirname "${BASH_SOURCE[0]}")/overlapping.sh"
ramp=30 duration=330 profile_at=42
events='
40 calm none 0 0 0
55 sick gateway 10 1 10
77 power gateway 20 1 8
97 power stage 30 1 8
117 sick stage 60 1 8
140 power zone 1 1 15
215 freeze member 0 2 12
282 kill all 0 0 2'
