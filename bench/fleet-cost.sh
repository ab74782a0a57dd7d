#!/bin/bash
# Prints what a node and a token cost in a fleet of some size on one host, at the same load for each stage.
# Usage: bench/fleet-cost.sh REPLICAS GATEWAYS [chat], with bin/baton and bin/referee built. Linux only.
set -eu
replicas=$1 gateways=$2 chat='' output=160
if [ "${3:-}" = chat ]; then # each turn goes to any gateway, as behind a plain load balancer
	output=20
	chat=', "chat": {"system_tokens": 100, "turns": {"median": 6, "sigma": 0.5, "max": 20},
		"message_tokens": {"median": 80, "sigma": 1, "max": 2000}, "think_ms": {"median": 1000, "sigma": 0.5, "max": 5000}}'
fi
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cat >"$work/load.json" <<JSON
{"name": "fleet-cost", "seed": 73, "duration_s": 62,
 "cluster": {"replicas": $replicas, "stages": 4, "gateways": $gateways, "work": 60, "state_bytes": 128, "activation_bytes": 64, "step_delay_ms": 80},
 "traffic": [{"streams": $((${STREAMS_PER_REPLICA:-24} * replicas)), "ramp_s": 20, "prompt_tokens": {"median": 400, "sigma": 1.0, "max": 8000},
   "output_tokens": {"median": $output, "sigma": 0.8, "max": 1000}, "gateway_zipf": 0.3, "cancel_share": 0.05 $chat}]}
JSON
port=18080
bin/referee -port $port -check-every 10 "$work/load.json" >"$work/verdict" 2>&1 &
referee=$!

metrics() { curl -s "http://127.0.0.1:[$port-$((port + gateways - 1))]/metrics"; }
total() { awk -v name="baton_$1" 'index($1, name) == 1 { sum += $NF } END { printf "%d ", sum }'; }
# folders prints the /proc folder of each process of a role.
folders() { pgrep -P "$(pgrep -d, -P $referee)" -f " $1 " | sed 's|^|/proc/|'; }
ticks() { folders "$1" | sed 's|$|/stat|' | xargs cat | awk '{ sum += $14 + $15 } END { printf "%d ", sum }'; }
counters() {
	metrics >"$work/metrics"
	total gateway_tokens_total <"$work/metrics"
	total key_prompt_tokens_total <"$work/metrics"
	total key_cached_tokens_total <"$work/metrics"
	awk '/^Tcp: [0-9]/ { printf "%d ", $12 }' /proc/net/snmp
	ticks gateway
	ticks stage
	echo
}
# sockets prints a role's mean, less some in all.
sockets() {
	mapfile -t all < <(folders "$1")
	echo $((($(find "${all[@]/%//fd}" -lname 'socket:*' 2>/dev/null | wc -l) - $2) / ${#all[@]}))
}

while kill -0 $referee && (($(metrics | total gateway_accepted_total) == 0)); do sleep 1; done
sleep 38
counters >"$work/counters"
sleep 15
counters >>"$work/counters"
connections="$(sockets stage 0) sockets a stage, $(sockets gateway "$(total http_connections <"$work/metrics")") a gateway beside its clients'"
status=0
wait $referee || status=$?
cat "$work/verdict"
echo "$((4 * replicas)) stages: $connections"
awk 'NR == 1 { split($0, before) } NR == 2 { for (i = 1; i <= NF; i++) $i -= before[i]
	printf "a token: %.2f packets, %.0f µs at gateways, %.0f µs at stages; %.1f%% of prompt tokens were cached\n",
		$4 / $1, 1e4 * $5 / $1, 1e4 * $6 / $1, 100 * $3 / $2 }' "$work/counters"
exit $status
