# shellcheck shell=bash
# What the scripts that run `baton bench` against a cluster of their own have in common.

work=$(mktemp -d)
trap 'stop_jobs; rm -rf "$work"' EXIT

# stop_jobs ends the cluster, and whatever else the script has in the background.
stop_jobs() {
	local job
	for job in $(jobs -p); do kill "$job" 2>/dev/null || true; done
	wait
}

# start_cluster PROGRAM FLAG... starts a new cluster in $work/cluster, and puts its gateways in $urls.
start_cluster() {
	local ready='Ready in [0-9.]+ s at (.*)\. Ctrl-C'
	rm -rf "$work/cluster"
	: >"$work/up.log"
	"$1" up --dir "$work/cluster" --port 0 --directories 1 "${@:2}" >>"$work/up.log" 2>&1 &
	until [[ $(<"$work/up.log") =~ $ready ]]; do
		kill -0 $! 2>/dev/null || fail_with "$work/up.log"
		sleep 0.1
	done
	# shellcheck disable=SC2034 # the caller reads it
	read -ra urls <<<"${BASH_REMATCH[1]}"
}

# figure KEY [SUBKEY] prints a number from the report in $work/report.json.
figure() {
	local pattern="\"$1\": ${2:+[{][^\}]*\"$2\": }([0-9.e+-]+)"
	[[ $(<"$work/report.json") =~ $pattern ]] || fail_with "$work/bench.log"
	echo "${BASH_REMATCH[1]}"
}

fail_with() {
	echo "$(<"$1")" >&2
	exit 1
}
