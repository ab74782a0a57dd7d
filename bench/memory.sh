#!/usr/bin/env bash
# memory.sh WORKLOAD.json
# Plays a workload's traffic without its faults, and compares the cluster's memory with the state, logs and
# standby copies that its stages hold. Run it from the project's root after `make referee`. It needs Linux, jq and curl.
set -euo pipefail

workload=$1
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

mapfile -t shape < <(jq -r '.cluster | .step_delay = "\(.step_delay_ms)ms" | del(.step_delay_ms)
	| to_entries[] | "--\(.key | gsub("_"; "-"))=\(.value)"' "$workload")
bin/baton up --dir "$dir" --port 0 --stage-metrics "${shape[@]}" >"$dir/up.log" 2>&1 &
nodes=$(jq '.cluster | .replicas * .stages + .gateways' "$workload")
until status=$(bin/baton status --dir "$dir" --json 2>/dev/null) &&
	jq -e "[.endpoints[], .gateways[] | select(.state == \"serving\")] | length == $nodes" <<<"$status" >/dev/null; do
	kill -0 $! || { cat "$dir/up.log" && exit 1; }
	sleep 1
done
sleep 1
mapfile -t metrics < <(grep -rh "serving metrics" "$dir/logs" | grep -o 'http://[0-9.:]*' | sed 's|$|/metrics|' | sort -u)

# memory ROLE prints the role's number of processes, their resident kB, and the same with each shared page counted once.
memory() {
	jq -r ".$1[] | \"/proc/\(.pid)/smaps_rollup\"" <<<"$status" | xargs cat |
		awk '/^Rss:/ { count++; resident += $2 } /^Pss:/ { once += $2 } END { print count, resident, once }'
}

sample() {
	{
		for role in endpoints gateways directories; do echo "$role $(memory $role)"; done
		curl -fsS "${metrics[@]}" | grep '^baton_stage_held_bytes'
	} | awk -v when="$1" '
		/^baton/ { held += $2 / 1e6; next }
		{ role[NR] = $1; count[NR] = $2; resident[NR] = $3 * 0.001024; once[NR] = $4 * 0.001024; all += $2; total += once[NR] }
		END {
			printf "%s: %.0f MB in all for %.0f MB held, which is %.2f times that plus 15 MB for each of %d processes\n",
				when, total, held, held ? (total - 15 * all) / held : 0, all
			for (i = 1; i <= 3; i++)
				printf "  %4d %-11s %6.0f MB, %5.1f each (%.1f with all shared pages)\n",
					count[i], role[i], once[i], once[i] / count[i], resident[i] / count[i]
		}'
}

sample idle
bin/referee -urls "$(jq -r '[.gateways[].url] | join(",")' <<<"$status")" "$workload" | tail -n 1 &
referee=$!
read -r ramp third < <(jq -r '([.traffic[].ramp_s] | max) as $ramp | "\($ramp) \((.duration_s - $ramp - 5) / 3 | floor)"' "$workload")
sleep "$ramp"
for n in 1 2 3; do
	sleep "$third"
	sample "$((n * third)) s after the ramp"
done
wait "$referee"
