#!/bin/bash
# Prints what streams wait, and how many a proxy moves, when machines stall as on a busy host. Nothing is lost for good.
# Usage: bench/stalls.sh gateways|proxy, with bin/baton and bin/referee built. It needs Linux, root, nft and jq.
#   gateways  two of twelve stop about every 1.5 s, with their packets to the proxy
#   proxy     the proxy loses the packets of a random half to five sixths of them, about every 3 s
# Most stalls last 150 to 300 ms, and one in six up to 600.
set -eu
[[ ${1:-} =~ ^(gateways|proxy)$ ]] || { echo "usage: $0 gateways|proxy" >&2; exit 2; }
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net "$0" "$@"
# shellcheck source=bench/lib.sh
. "$(dirname "$0")/lib.sh"
baton=${BATON:-bin/baton} seconds=50 RANDOM=${SEED:-1}

ip link set lo up
nft -f - <<<'table inet stalls {
	set ports { type inet_service; }
	chain in { type filter hook input priority 0; tcp sport @ports drop; tcp dport @ports drop; }
}'
start_cluster "$baton" --gateways 12 --replicas 3 --stages 2 --work 0 --state-bytes 32 --activation-bytes 64 --step-delay 40ms
mapfile -t gateways < <("$baton" status --dir "$work/cluster" --json | jq -r '.gateways[] | "\(.pid) \(.url | split(":")[-1])"')
"$baton" proxy --http 127.0.0.1:8000 --metrics 127.0.0.1:9100 "${urls[@]}" 2>"$work/proxy.log" &
curl -sf --retry 20 --retry-all-errors --retry-delay 1 -o /dev/null 127.0.0.1:8000/ready

pause() { sleep "$(($1 + RANDOM % ($2 - $1)))e-3"; }
stall() { if ((RANDOM % 6)); then pause 150 300; else pause 300 600; fi; }

stall_gateway() {
	RANDOM=$((${SEED:-1} + $3))
	while ((SECONDS < seconds - 3)); do
		nft add element inet stalls ports "{ $2 }"
		kill -STOP "$1"
		stall
		kill -CONT "$1"
		nft delete element inet stalls ports "{ $2 }"
		pause 400 2000
	done
}

stall_proxy() {
	while ((SECONDS < seconds - 3)); do
		local count=$((6 + RANDOM % 5)) first=$((RANDOM % 12)) ports=() i
		for ((i = 0; i < count; i++)); do ports+=("${gateways[(first + i) % 12]#* },"); done
		nft add element inet stalls ports "{ ${ports[*]} }"
		stall
		nft flush set inet stalls ports
		pause 1500 3500
	done
}

cat >"$work/load.json" <<JSON
{"name": "stalls", "seed": ${SEED:-1}, "duration_s": $seconds,
 "cluster": {"replicas": 3, "stages": 2, "gateways": 12, "proxies": 1, "work": 0, "state_bytes": 32, "activation_bytes": 64, "step_delay_ms": 40},
 "traffic": [{"streams": 1800, "ramp_s": 5, "prompt_tokens": {"median": 800, "sigma": 0.85, "max": 4000}, "output_tokens": {"median": 100, "sigma": 0.8, "max": 1000}}]}
JSON
SECONDS=0
"${REFEREE:-bin/referee}" -urls http://127.0.0.1:8000 -waits "$work/waits" "$work/load.json" >"$work/verdict" 2>&1 &
referee=$!
sleep 8
if [ "$1" = gateways ]; then
	for i in 0 1; do stall_gateway "${gateways[i]% *}" "${gateways[i]#* }" $i & done
else
	stall_proxy &
fi
wait $referee || fail_with "$work/verdict"
curl -s 127.0.0.1:9100/metrics | awk '/^baton_proxy_cut_total/ { n[/"silent"/] += $NF } END { printf "moved for silence %d, for lag %d; ", n[1], n[0] }'
awk '$1 == "wait" { all++; long += $4 > 400; if ($4 > worst) worst = $4 } END { printf "extra waits over 100 ms %d, over 400 ms %d, the worst %d ms\n", all, long, worst }' "$work/waits"
