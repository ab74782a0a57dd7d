#!/bin/bash
# Prints the CPU that a token costs at one proxy and two gateways, and what the streams wait.
# Usage: bench/front-door.sh STREAMS STEP_DELAY_MS, with bin/baton and bin/referee built. Linux only.
# A stream gets a token for every four step delays.
set -eu
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cat >"$work/load.json" <<JSON
{"name": "front-door", "seed": ${SEED:-6}, "duration_s": 14,
 "cluster": {"replicas": ${REPLICAS:-10}, "stages": 4, "gateways": 2, "proxies": 1, "work": 20, "state_bytes": 128, "activation_bytes": 64, "step_delay_ms": $2},
 "traffic": [{"streams": $1, "ramp_s": 4, "prompt_tokens": {"median": ${PROMPT:-800}, "sigma": 0.85, "max": 16000},
   "output_tokens": {"median": 300, "sigma": 0.8, "max": 2000}, "cancel_share": 0.05}]}
JSON
port=18080
bin/referee -baton "${BATON:-bin/baton}" -port $port -check-every 50 "$work/load.json" >"$work/verdict" 2>&1 &
referee=$!

tokens() { curl -s "http://127.0.0.1:[$port-$((port + 1))]/metrics" | awk '/^baton_gateway_tokens_total/ { sum += $NF } END { printf "%d ", sum }'; }
ticks() {
	pgrep -P "$referee,$(pgrep -d, -P $referee)" -f " $1 " | sed 's|.*|/proc/&/stat|' | xargs cat | awk '{ sum += $14 + $15 } END { printf "%d ", sum }'
}
counters() { echo "$(tokens) $(ticks gateway) $(ticks proxy) $EPOCHREALTIME"; }

while kill -0 $referee && (($(tokens) == 0)); do sleep 0.2; done
sleep 5
counters >"$work/counters"
sleep 6
counters >>"$work/counters"
status=0
wait $referee || status=$?
grep -v level=INFO "$work/verdict"
awk 'NR == 1 { split($0, before) } NR == 2 { for (i = 1; i <= NF; i++) $i -= before[i]
	if ($3 <= 0) { print "the run ended before it was measured"; exit 2 }
	printf "%.0f tokens/s; a token: %.1f µs at gateways + %.1f at the proxy = %.1f µs\n", $1 / $4, 1e4 * $2 / $1, 1e4 * $3 / $1, 1e4 * ($2 + $3) / $1 }' "$work/counters"
exit $status
