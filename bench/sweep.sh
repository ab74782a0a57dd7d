#!/usr/bin/env bash
# sweep.sh PROGRAM [CAPACITY] >sweep.tsv
# Offers a build of baton from 0.5 to 10 times its capacity, with clients that retry as the SDKs do, and
# prints a row for each load. It takes 8 cores and under 4 minutes, and needs only bash and coreutils.
#
# CAPACITY is in requests a second, and is measured first unless given. To compare two builds, give the
# second what the first measured. The traffic comes from $BENCH, which is bin/baton unless set.
set -euo pipefail
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
export LC_ALL=C

program=${1:?usage: sweep.sh PROGRAM [CAPACITY]}
capacity=${2:-}
bench=${BENCH:-bin/baton}
if [[ -n $capacity && ! $capacity =~ ^[1-9][0-9]*$ ]]; then
	echo "the capacity is \"$capacity\", want a whole number of requests a second" >&2
	exit 2
fi

# The model's four cores are the bottleneck. The other four are for the gateway, the directory and the clients.
model=(--stages 2 --work 600 --step-delay 10ms)
traffic=(--prompt "500,0.85,8000" --output "80,0.6,400" --ramp 4s --check-time 1s)
load_percents=(50 80 100 200 500 1000)

# offer SECONDS FLAG... sends traffic to a new cluster. Requests still waiting 3 s after the end are
# hung up on, and count with the wait that they had by then.
offer() {
	start_cluster "$program" --replicas 2 "${model[@]}"
	timeout --foreground -s INT $(($1 + 3)) "$bench" bench "${urls[@]}" "${model[@]}" "${traffic[@]}" --json --duration "$1s" "${@:2}" \
		>"$work/report.json" 2>"$work/bench.log" || true # failures are in the report
	stop_jobs
}

if [[ -z $capacity ]]; then
	offer 20 --streams 200
	capacity=$(figure completed_per_s)
	capacity=$(printf '%.0f' "$capacity")
	echo "capacity: $capacity requests a second" >&2
fi

columns=(
	offered_per_s goodput_tokens_per_s refused_share refused_prompt_share failed wrong
	"first_token_ms p50" "first_token_ms p99" "first_token_with_retries_ms p99" "between_tokens_ms p99" own_stall_ms
)
printf 'load'
printf '\t%s' "${columns[@]// /_}"
echo
for percent in "${load_percents[@]}"; do
	offer 25 --rate "$((capacity * percent))e-2" --retries 2
	printf '%g' "${percent}e-2"
	for column in "${columns[@]}"; do
		read -ra keys <<<"$column"
		value=$(figure "${keys[@]}")
		printf '\t%.6g' "$value"
	done
	echo
done
