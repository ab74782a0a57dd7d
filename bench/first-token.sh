#!/usr/bin/env bash
# first-token.sh [POSITIONS [FLAG...]]
# Prints the milliseconds to the first token of five long prompts in turn, on a new and idle cluster of devices with 100 ms calls
# and a large model's activations. The flags go to `baton up`. Run it from the project's root after `make build`. It needs curl.
set -euo pipefail
# shellcheck source=bench/lib.sh
. "$(dirname "$0")/lib.sh"

start_cluster "${BATON:-bin/baton}" --work 0 --step-delay 0s --call-cost 100ms --activation-bytes 16384 --memory 3GiB "${@:2}"
for prompt in 1 2 3 4 5; do
	sleep 1
	echo "{\"model\": \"fake\", \"max_tokens\": 1, \"prompt\": [$prompt, $(seq -s , 2 "${1:-32768}")]}" >"$work/request.json"
	curl -fsS -o /dev/null -w '%{time_total}\n' -H 'Content-Type: application/json' -d "@$work/request.json" "${urls[0]}/v1/completions"
done | awk '{ printf "%.0f ", 1000 * $1 } END { print "ms" }'
