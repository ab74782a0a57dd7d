#!/bin/bash
# Prints the bytes that stages move for a second of CPU, and the stages' CPU for a token.
# Usage: bench/links.sh large|small, with bin/baton and bin/referee built. Linux only.
# "large" has 16 KiB activations and 8 KiB of state, and copies every stream. "small" is a chat with 64 B activations.
# Bytes are the activations and the state that stages count as moved. BATON_TLS=true encrypts the links, and PROFILES=DIR keeps the stages' profiles.
set -eu
work=$(mktemp -d)
trap 'wait; rm -r "$work"' EXIT
case ${1:-} in
large)
	export BATON_STANDBY=always
	state=8192 activation=16384
	cluster='"replicas": 2, "gateways": 1, "work": 0, "step_delay_ms": 5, "memory_mib": 1500'
	traffic='"streams": 64, "prompt_tokens": {"median": 400, "sigma": 0.5, "max": 2000}, "output_tokens": {"median": 100, "sigma": 0.4, "max": 400}'
	;;
small)
	state=128 activation=64
	cluster='"replicas": 10, "gateways": 2, "work": 20, "step_delay_ms": 20'
	traffic='"streams": 1500, "prompt_tokens": {"median": 800, "sigma": 0.85, "max": 16000}, "output_tokens": {"median": 300, "sigma": 0.8, "max": 2000}'
	;;
*) echo "usage: $0 large|small" >&2 && exit 2 ;;
esac
cat >"$work/load.json" <<JSON
{"name": "$1", "seed": ${SEED:-6}, "duration_s": 19, "cluster": {"stages": 4, "state_bytes": $state, "activation_bytes": $activation, $cluster}, "traffic": [{"ramp_s": 4, $traffic}]}
JSON
port=18080
profiles=${PROFILES:-$work}
bin/baton keygen "$work/key" >/dev/null
export BATON_KEY=$work/key BATON_STAGE_METRICS=true
operator=operator:$(bin/baton token)
TMPDIR=$work bin/referee -port $port -check-every 50 "$work/load.json" >"$work/verdict" 2>&1 &
referee=$!

tokens() { curl -su "$operator" "http://127.0.0.1:[$port-$((port + 1))]/metrics" | awk '/^baton_gateway_tokens_total/ { sum += $NF } END { printf "%d", sum }'; }
ticks() { pgrep -P "$(pgrep -d, -P $referee)" -f ' stage ' | sed 's|.*|/proc/&/stat|' | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'; }
stages() { grep -ho 'url=http://[0-9.:]*' "$work"/referee-*/cluster/logs/fake-*.log | cut -d/ -f3; }
bytes() {
	stages | xargs -I @ curl -su "$operator" http://@/metrics | awk -v state="$state" -v activation="$activation" '
		/^baton_stage_positions_total.*"copied"/ { sum += $NF * state }
		/^baton_stage_positions_total.*"step"/ && !/stage="3"/ { sum += $NF * activation }
		END { printf "%.0f", sum }'
}
counters() { echo "$(tokens) $(ticks) $(bytes) $EPOCHREALTIME"; }

while kill -0 $referee && (($(tokens) == 0)); do sleep 0.2; done
sleep 7
counters >"$work/counters"
stages | xargs -P 0 -I @ curl -sfu "$operator" -o "$profiles/@.prof" 'http://@/debug/pprof/profile?seconds=10'
counters >>"$work/counters"
status=0
wait $referee || status=$?
grep -v level=INFO "$work/verdict"
model=$(go tool pprof -top -nodefraction 0 -focus 'fake\.\(\*engine\)\.Run' "$profiles"/*.prof 2>&1 | sed -n 's/^Showing nodes.*, \(.*\)% of.*/\1/p')
awk -v model="$model" 'NR == 1 { split($0, before) } NR == 2 { for (i = 1; i <= NF; i++) $i -= before[i]
	if ($1 <= 0) { print "the run ended before it was measured"; exit 2 }
	printf "%.0f tokens/s; stages: %.1f µs a token, %.0f%% in the model; %.2f GB/s, or %.2f for each core outside the model\n",
		$1 / $4, 1e4 * $2 / $1, model, $3 / $4 / 1e9, $3 / 1e7 / $2 / (1 - model / 100) }' "$work/counters"
exit $status
