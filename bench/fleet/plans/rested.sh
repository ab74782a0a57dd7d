# shellcheck shell=bash disable=SC2034
# The target's machines, with 60 s of rest after each event. The last is a cold start under load.
# shellcheck source=bench/fleet/plans/overlapping.sh
. "$(dirname "${BASH_SOURCE[0]}")/overlapping.sh"
ramp=30 duration=390 profile_at=45
events='
40 calm none 0 0 0
60 sick gateway 10 1 10
130 power zone 1 1 15
205 freeze member 0 2 12
277 power stage 30 1 8
345 kill all 0 0 2'
