#!/usr/bin/env bash
# autoscale.sh [SECONDS [PEAK]]
# An example autoscaler. It follows the gateways' baton_gateway_replicas_needed with `baton scale`, through
# a day's load compressed to SECONDS (180), from a tenth of PEAK (80) requests a second up to it and back.
# It exits 1 if a request failed. It needs curl, awk and 16 cores; $BATON is bin/baton unless set.
set -euo pipefail
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
export LC_ALL=C

baton=${BATON:-bin/baton}
day=${1:-180}
peak=${2:-80}
model=(--stages 2 --work 600 --step-delay 10ms)

least=2 # failover needs a peer
most=8
# Replicas are added at once, and removed only when none of the last readings wanted them. So noise
# in the figure cannot turn the count back and forth.
readings_kept=20

# write_day prints a trace with random arrivals, whose rate is lowest at both ends.
write_day() {
	awk -v day="$day" -v peak="$peak" 'BEGIN {
		print "TIMESTAMP,ContextTokens,GeneratedTokens"
		for (t = 0; t < day; t -= log(1 - rand()) / peak)
			if (rand() < 0.55 - 0.45 * cos(6.2832 * t / day))
				printf "2024-01-01 %02d:%02d:%09.6f,%d,%d\n", t / 3600, t / 60 % 60, t % 60, 200 + 1000 * rand(), 20 + 150 * rand()
	}'
}

# replicas_needed adds up the gateways' parts. A missing figure is an error, and not a zero.
replicas_needed() {
	curl -fsS --noproxy '*' --max-time 2 -H @<(echo "Authorization: Bearer $token") "${urls[@]/%//metrics}" |
		awk -v gateways=${#urls[@]} '
			/^baton_gateway_replicas_needed[{ ]/ { sum += $NF; parts++ }
			END { if (parts < gateways) exit 1; printf "%.2f %d\n", sum, int(sum) + (sum > int(sum)) }'
}

start_cluster "$baton" --replicas $least --gateways 2 "${model[@]}"
token=$("$baton" token --dir "$work/cluster")
write_day >"$work/day.csv"
"$baton" bench "${urls[@]}" "${model[@]}" --trace "$work/day.csv" --retries 2 --json >"$work/report.json" 2>"$work/bench.log" &
traffic=$!

replicas=$least readings=() direction=0 turns=0 SECONDS=0
printf 'second\tneeded\treplicas\n'
while ((SECONDS < day)) && kill -0 $traffic 2>/dev/null; do
	sleep 1
	if ! read -r needed whole < <(replicas_needed); then
		echo "a gateway gave no figure, so nothing changes" >&2
		continue
	fi
	readings=("$whole" "${readings[@]:0:readings_kept-1}")
	wanted=$least
	for reading in "${readings[@]}"; do wanted=$((reading > wanted ? reading : wanted)); done
	wanted=$((wanted > most ? most : wanted))

	if ((wanted != replicas)); then
		"$baton" scale "$wanted" --dir "$work/cluster" >&2
		step=$((wanted > replicas ? 1 : -1))
		turns=$((turns + (step == -direction)))
		direction=$step replicas=$wanted
	fi
	printf '%d\t%s\t%d\n' $SECONDS "$needed" "$replicas"
done

outcome=0
wait $traffic || outcome=$?
completed=$(figure completed)
echo "changes of direction: $turns (the day has 1)"
echo "requests: $completed completed, $(figure failed) failed, $(figure wrong) wrong, $(figure refused) refused, after $(figure retries) retries"
exit $outcome
