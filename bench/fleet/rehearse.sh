#!/bin/bash
# Plays a plan on this host, with a network namespace for each machine, and prints its report. See README.md.
# Usage: rehearse.sh PLAN RESULTS
# shellcheck disable=SC2154 # the plan sets these
set -euo pipefail
# Every process and every change to the network or to /etc/hosts ends with these namespaces.
(($$ == 1)) || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
trap 'exit 2' INT TERM
here=$(dirname "$0") plan=$1 out=$2
# shellcheck source=/dev/null
. "$plan"
: "${BATON:=bin/baton}" "${LOSS_PER_10000:=10}" "${LEAD_S:=20}"

mkdir "$out"
mount -t tmpfs none /run
export SECRETS=/run/secrets SHARED_HOST=1 GOMAXPROCS=2
mkdir -m 700 $SECRETS
"$BATON" keygen $SECRETS/key >/dev/null
(umask 077 && openssl rand -hex 24 >$SECRETS/api-keys)
ulimit -n hard

ip link set lo up
ip address add 10.0.0.1/32 dev lo
echo 1 >/proc/sys/net/ipv4/ip_forward
nft -f - <<<"table ip lossy { chain forward { type filter hook forward priority 0; numgen random mod 10000 >= $((10000 - LOSS_PER_10000)) drop; }; }"

hosts=()
echo 127.0.0.1 localhost >/run/hosts
for ((i = 0; i < 3 + gateway_machines + load_machines + stage_machines + spare_machines; i++)); do
  host=machine$i address=10.1.$((i / 250)).$((i % 250 + 1))
  hosts+=("$host")
  echo "$address $host" >>/run/hosts
  ip -batch - <<<"netns add $host
    link add $host up type veth peer name eth0 netns $host
    route add $address/32 dev $host"
  ip -n "$host" -batch - <<<"link set lo up
    address add $address/32 dev eth0
    link set eth0 up
    route add default via 10.0.0.1 dev eth0 onlink"
done
mount --bind /run/hosts /etc/hosts

start=$((EPOCHSECONDS + LEAD_S))
for host in "${hosts[@]}"; do
  # shellcheck disable=SC2016 # the inner shell expands them
  ip netns exec "$host" unshare --uts --pid --fork --mount-proc bash -c 'hostname "$3" && exec "$0" "$@"' \
    "$here/machine.sh" "$plan" "$out/$host" "$host" "$start" "${hosts[@]}" 2>>"$out/errors.txt" &
done
wait
python3 "$here/report.py" "$plan" "$out"
