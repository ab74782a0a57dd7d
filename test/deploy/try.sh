#!/usr/bin/env bash
# Tries docs/guides/deploy.md with the files in deploy/, on four machines that are network namespaces.
# It needs root, iproute2, haproxy, curl, openssl and bin/baton. With ETCD set to an etcd program it uses
# that, with its own TLS files from openssl, in place of `baton directory`. With OLD set to an
# earlier baton, it starts with that, and upgrades as for a change of protocol.
#
# No systemd runs here: `unit` runs a unit's ExecStart line with its environment file.
set -euo pipefail
cd "$(dirname "$0")/../.."
baton=$PWD/bin/baton
installed=${OLD:-$baton}
work=$(mktemp -d)
prefix=baton$$
declare -A pids

clean_up() {
	local outcome=$? machine
	exec 2>/dev/null # the shell would report each process that is killed
	rm -f "$work/asking" # or the clients of under_load would go on for ever
	for machine in front 1 2 3 4; do
		ip netns pids "$prefix-$machine" | xargs -r kill -KILL || true
		ip netns delete "$prefix-$machine" || true
	done
	if ((outcome == 0)); then rm -r "$work"; else echo "failed; the logs are in $work"; fi
}
trap clean_up EXIT

on() { ip netns exec "$prefix-$1" "${@:2}"; }

# The machines share a switch with "front", which has the load balancer, the clients and the operator.
make_network() {
	ip netns add "$prefix-front"
	on front ip link set lo up
	on front ip link add switch up type bridge
	on front ip address add 10.0.0.100/24 dev switch
	for machine in 1 2 3 4; do
		ip netns add "$prefix-$machine"
		on front ip link add "port$machine" up master switch type veth peer name eth0 netns "$prefix-$machine"
		on "$machine" ip address add "10.0.0.$machine/24" dev eth0
		on "$machine" ip link set eth0 up
		on "$machine" ip link set lo up
	done
}

configure_balancer() { sed "s|/etc/baton|$work|" deploy/haproxy.cfg >"$work/haproxy.cfg"; }

configure() {
	"$baton" keygen "$work/key" >/dev/null
	echo secret name=test >"$work/api-keys"
	openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=baton -addext subjectAltName=IP:127.0.0.1 -keyout - >"$work/site.pem" 2>/dev/null
	export CURL_CA_BUNDLE=$work/site.pem
	configure_balancer
	[[ ! -v OLD ]] || sed -i 's/retry-on conn-failure/& empty-response/' "$work/haproxy.cfg" # as earlier releases had it
	set -a
	# shellcheck source=/dev/null
	source <(sed "s|/etc/baton|$work|" deploy/baton.env)
	set +a
}

# launch NAME MACHINE COMMAND...
launch() {
	BATON_HOST=machine$2 ip netns exec "$prefix-$2" "${@:3}" >>"$work/$1.log" 2>&1 &
	pids[$1]=$!
}

# unit MACHINE UNIT, as in `systemctl start UNIT`
unit() {
	local line
	line=$(sed -n "s|^ExecStart=/usr/local/bin/baton ||p" "deploy/systemd/${2/@*/@}.service" |
		sed "s|%i|${2#*@}|g; s|\${ADDRESS}|10.0.0.$1|g; s|/var/lib|$work/$1|")
	[[ $installed == "$baton" ]] || line=${line% --metrics*} # the first release's units had none
	# shellcheck disable=SC2086 # the line is split into words, as systemd would
	launch "$1-$2" "$1" "$installed" $line
}

# stop NAME, as in `systemctl stop`. The process must exit 0.
stop() {
	kill -TERM "${pids[$1]}"
	wait "${pids[$1]}"
}

start_etcd() {
	local machine names=IP:10.0.0.1,IP:10.0.0.2,IP:10.0.0.3
	openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=etcd -addext "subjectAltName=$names" \
		-keyout "$work/etcd.key" -out "$work/etcd.pem" 2>/dev/null
	for machine in 1 2 3; do
		launch "$machine-etcd" "$machine" "$ETCD" --name "m$machine" --data-dir "$work/etcd$machine" \
			--heartbeat-interval 30 --election-timeout 300 \
			--listen-client-urls "https://10.0.0.$machine:2379" --advertise-client-urls "https://10.0.0.$machine:2379" \
			--listen-peer-urls "http://10.0.0.$machine:2380" --initial-advertise-peer-urls "http://10.0.0.$machine:2380" \
			--initial-cluster m1=http://10.0.0.1:2380,m2=http://10.0.0.2:2380,m3=http://10.0.0.3:2380 \
			--cert-file "$work/etcd.pem" --key-file "$work/etcd.key" --client-cert-auth --trusted-ca-file "$work/etcd.pem"
	done
	export BATON_ETCD_CA=$work/etcd.pem BATON_ETCD_CERT=$work/etcd.pem BATON_ETCD_CERT_KEY=$work/etcd.key
}

# await COMMAND... tries for about a minute.
await() {
	local deadline=$((SECONDS + 60))
	until "$@"; do
		((SECONDS < deadline)) || { echo "never came true: $*" && return 1; }
		sleep 0.2
	done
}

status_has() { on front "$baton" status 2>&1 | grep -- "$1" >/dev/null; }
serving() { status_has "$1/$1 stages, 3/3 gateways, 3/3 directory members"; }

# ask TOKENS [MORE JSON] sends one streamed request through the load balancer, and never retries.
ask() {
	on front curl -sSN --fail --max-time 60 https://127.0.0.1/v1/completions -H 'Authorization: Bearer secret' \
		-d "{\"model\": \"fake\", \"prompt\": \"Hello\", \"max_tokens\": $1, \"stream\": true ${2:-}}"
}

answer() { ask 40 | grep -o '"text":"[^"]*"\|\[DONE\]' | cksum; }

# under_load COMMAND... runs it beside 24 clients, all of whose answers must be whole and right.
under_load() {
	local right clients=()
	right=$(answer)
	: >"$work/answers"
	touch "$work/asking"
	for _ in {1..24}; do
		while [[ -e $work/asking ]]; do answer >>"$work/answers" || true; done &
		clients+=($!)
	done
	"$@"
	rm "$work/asking"
	wait "${clients[@]}"
	echo "$1: $(wc -l <"$work/answers") requests, $(grep -cvxF "$right" "$work/answers") failed"
	[[ $(sort -u "$work/answers") == "$right" ]]
}

rolling_upgrade() {
	local machine service
	for machine in 1 2 3; do
		for service in "baton-directory@$((machine - 1))" baton-stage@{0..3} baton-gateway; do
			[[ -v pids[$machine-$service] ]] || continue
			stop "$machine-$service"
			unit "$machine" "$service"
			await serving 12
		done
	done
}

ready() { on front curl -sf -o /dev/null "http://10.0.0.$1:8080/ready"; }

upgrade_across_protocols() {
	local machine service
	installed=$baton
	for machine in 1 2 3; do
		for service in baton-gateway baton-stage@{0..3}; do stop "$machine-$service"; done
		if [[ ! -v ETCD ]]; then
			stop "$machine-baton-directory@$((machine - 1))"
			unit "$machine" "baton-directory@$((machine - 1))"
			await status_has '3/3 directory members'
		fi
		for service in baton-stage@{0..3} baton-gateway; do unit "$machine" "$service"; done
		await ready "$machine"
		sleep 1 # for the load balancer to notice the gateway
	done
	await serving 12
	configure_balancer
	kill -USR2 "${pids[haproxy]}" # as in `systemctl reload`
	await grep -q 'Former worker.*exited' "$work/haproxy.log"
}

add_and_remove_a_machine() {
	local stage name
	for stage in 0 1 2 3; do unit 4 "baton-stage@$stage"; done
	await serving 16
	launch moved 4 "$baton" stage --replace fake/r0/s2 --listen 10.0.0.4:0
	await status_has 'fake/r0/s2 *serving.*machine4'
	for name in $(on front "$baton" status --all | awk '/^fake.* machine4( |$)/ { print $1 }'); do
		on front "$baton" drain "$name"
	done
	wait "${pids[moved]}"
	await serving 11
}

# cut_after SECONDS [MORE JSON] checks that the load balancer ends a stream whose gateway freezes.
cut_after() {
	local gateways=("${pids[1-baton-gateway]}" "${pids[2-baton-gateway]}" "${pids[3-baton-gateway]}") frozen waited
	: >"$work/stream"
	ask 100000 "${2:-}" >"$work/stream" 2>/dev/null &
	await test -s "$work/stream"
	kill -STOP "${gateways[@]}"
	frozen=$(date +%s%3N)
	if wait $!; then return 1; fi
	waited=$(($(date +%s%3N) - frozen))
	kill -CONT "${gateways[@]}"
	echo "a frozen gateway's stream ${2:+(resumable) }was cut after $waited ms"
	((waited < ($1 + 2) * 1000))
	await serving 11
	await ask 1 >/dev/null 2>&1
}

refusal_is_a_gateways() {
	on front curl -sS --max-time 5 https://127.0.0.1/v1/completions -H 'Authorization: Bearer secret' \
		-d '{"model": "fake", "prompt": "Hello"}' | grep no_live_stage
}

trickle() {
	printf 'POST /v1/completions HTTP/1.1\r\nHost: baton\r\nContent-Length: 100\r\n\r\n'
	while sleep 1 && echo; do :; done
}

# slow_body checks that the load balancer gives up on a client that trickles its request.
# curl reads no answer while it waits for its input, and loses it if its next write fails.
slow_body() {
	local status
	status=$(trickle | on front timeout 15 openssl s_client -quiet -connect 127.0.0.1:443 2>/dev/null | awk 'NR == 1 { print $2 }') || true
	echo "a slow body got $status"
	[[ $status == 408 ]]
}

# none_ready checks that requests reach a gateway even when every one fails its check, and one is dead.
none_ready() {
	local machine
	for machine in 1 2 3; do stop "$machine-baton-stage@3"; done
	stop 1-baton-gateway
	sleep 2 # for the load balancer to notice
	for _ in 1 2 3; do refusal_is_a_gateways; done
}

make_network
configure
if [[ -v ETCD ]]; then start_etcd; fi
for machine in 1 2 3; do
	[[ -v ETCD ]] || unit "$machine" "baton-directory@$((machine - 1))"
	for service in baton-stage@{0..3} baton-gateway; do unit "$machine" "$service"; done
done
[[ -v ETCD ]] || on front "$baton" free-names --first-start
await serving 12
on front "$baton" status
launch haproxy front haproxy -W -f "$work/haproxy.cfg"
await ask 1 >/dev/null 2>&1

if [[ -v OLD ]]; then under_load upgrade_across_protocols; fi
under_load rolling_upgrade
under_load add_and_remove_a_machine
cut_after 3 ', "resumable": true'
cut_after 35
slow_body
none_ready
echo "the deployment works as written"
