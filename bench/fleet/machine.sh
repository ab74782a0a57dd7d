#!/bin/bash
# One machine's part in a run on separate machines. Every machine runs this with the same settings: see README.md.
# Usage: machine.sh PLAN RESULTS ME START HOST...
# shellcheck disable=SC2154 # the plan sets these
set -u
here=$(cd "$(dirname "$0")" && pwd)
plan=$1 out=$2 me=$3 start=$4 hosts=("${@:5}")
# shellcheck source=/dev/null
. "$plan"
: "${BATON:=bin/baton}" "${REFEREE:=bin/referee}" "${SECRETS:=bin}" "${NFT:=nft}" "${LAYOUT:=packed}" "${SEED:=1}" "${STAGE_FLAGS:=}" "${GATEWAY_FLAGS:=}"
: "${PROXY:=1}" "${zone_size:=}" "${more_streams:=}" "${profile_at:=}" "${call_cost_ms:=0}" "${other_traffic:=}"
mkdir -p "$out"
work=$(mktemp -d)

members=("${hosts[@]:0:3}")
gateways=("${hosts[@]:3:gateway_machines}")
loaders=("${hosts[@]:3+gateway_machines:load_machines}")
workers=("${hosts[@]:3+gateway_machines+load_machines:stage_machines+spare_machines}")

declare -A addresses
for host in "${hosts[@]}"; do read -r "addresses[$host]" _ < <(getent ahostsv4 "$host"); done
joined() { local IFS=,; echo "$*"; }
until_second() { sleep "$(awk -v start="$start" -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (start + at > now ? start + at - now : 0) }')"; }
place() { local i=0 host; for host; do [ "$host" = "$me" ] && { echo $i; return; }; i=$((i + 1)); done; return 1; }

if index=$(place "${members[@]}"); then role=member
elif index=$(place "${gateways[@]}"); then role=gateway
elif index=$(place "${loaders[@]}"); then role=loader
elif index=$(place "${workers[@]}"); then role=stage
else exit; fi

# zone_of ROLE INDEX. The load's machines are in no zone.
zone_of() {
  [ -n "$zone_size" ] || return 0
  case $1 in
    stage) echo $(($2 / zone_size)) ;;
    gateway | member) echo $(($2 % ((stage_machines + zone_size - 1) / zone_size))) ;;
  esac
}
zone=$(zone_of $role "$index")

ip=${addresses[$me]}
directory=$(joined "${members[@]/%/:2379}")
node=(--directory "$directory" --key "$SECRETS/key" --listen "$ip:0" ${zone:+--zone "zone-$zone"} --stages "$stages" --work "$model_work"
  --state-bytes "$state_bytes" --activation-bytes "$activation_bytes" --step-delay "${step_delay_ms}ms" --call-cost "${call_cost_ms}ms")
pids=() holders=() metrics=()
launch() { "$BATON" "${@:2}" >>"$out/$1.log" 2>&1 & pids+=($!); }
signal() { kill "-$1" "${pids[@]}" 2>/dev/null; }

# start_stage SLOT [--replace]. A spread replica has its stages on neighbouring machines. Spares bring whole replicas.
start_stage() {
  local each=$((stages_per_machine / stages)) stage=$(($1 % stages)) port=$((9100 + $1))
  local replica=$((index * each + $1 / stages))
  [ "$LAYOUT" = spread ] && ((index < stage_machines)) && replica=$(((replica + stage * each) % (stage_machines * each)))
  [ -z "${churning:-}" ] || port=0 # the process before it may still have the port
  # shellcheck disable=SC2086
  launch "stage-$1" stage "${2:---name}" "fake/r$replica/s$stage" --memory "$stage_memory" --metrics "127.0.0.1:$port" "${node[@]}" $STAGE_FLAGS
  holders[$1]=$!
}

start_nodes() {
  local slot peers
  pids=()
  case $role in
    member)
      peers=$(for slot in 0 1 2; do echo "directory/$slot=${addresses[${members[slot]}]}:2380"; done | paste -sd,)
      launch directory directory --name "directory/$index" --data-dir "$work/directory" --listen "$ip:2379" --peer-listen "$ip:2380" --peers "$peers" --key "$SECRETS/key" ;;
    gateway)
      for ((slot = 0; slot < gateways_per_machine; slot++)); do
        # shellcheck disable=SC2086
        launch "gateway-$slot" gateway --http "$ip:$((8080 + slot))" --api-keys "$SECRETS/api-keys" --history "$work/history" "${node[@]}" $GATEWAY_FLAGS
      done ;;
    stage) for ((slot = 0; slot < stages_per_machine; slot++)); do start_stage $slot; done ;;
  esac
}

# churn FROM SECONDS MACHINES: the machines take turns at five changes a second, each a kill, a drain or a move.
churn() {
  local turn slot churning=1
  for ((turn = index; turn < 5 * $2; turn += $3)); do
    until_second "$(($1 + turn / 5)).$((turn % 5 * 2))"
    slot=$(((turn + turn / $3) % stages_per_machine))
    case $((turn % 3)) in
      0) kill -KILL "${holders[slot]}"; start_stage $slot ;;
      1) kill -TERM "${holders[slot]}"; start_stage $slot ;;
      2) start_stage $slot --replace ;;
    esac
  done
}

# victims TARGET FIRST COUNT prints the machines that an event hits.
victims() {
  local i kind
  case $1 in
    stage) echo "${workers[@]:$2:$3}" ;;
    gateway) echo "${gateways[@]:$2:$3}" ;;
    member) echo "${members[@]:$2:$3}" ;;
    all) echo "${members[@]}" "${gateways[@]}" "${workers[@]}" ;;
    zone)
      for kind in member:members gateway:gateways stage:workers; do
        local -n list=${kind#*:}
        for i in "${!list[@]}"; do [ "$(zone_of "${kind%:*}" "$i")" != "$2" ] || printf '%s ' "${list[i]}"; done
        unset -n list
      done ;;
  esac
}

cut_rules() { # against every machine but those named, in both directions
  local host others=()
  for host in "${hosts[@]}"; do [[ " $* " == *" $host "* ]] || others+=("${addresses[$host]}"); done
  echo "table ip fleet {
    chain in { type filter hook input priority 0; ip protocol tcp ip saddr { $(joined "${others[@]}") } drop; }
    chain out { type filter hook postrouting priority 0; ip protocol tcp ip daddr { $(joined "${others[@]}") } drop; }
  }"
}
heal() { $NFT delete table ip fleet; }

# Each line of $events is: second, action, target, first machine or zone, how many, seconds until it is undone.
play() {
  local at action target first count lasts hit rules
  while read -r at action target first count lasts; do
    hit=$(victims "$target" "$first" "$count")
    [[ " $hit " == *" $me "* ]] || continue
    if [ "$action" = cut ]; then rules=$(cut_rules "$hit"); else rules=$(cut_rules "$me"); fi
    until_second "$at"
    case $action in power | cut) $NFT -f - <<<"$rules" ;; esac
    echo "$at $EPOCHREALTIME" >>"$out/hit.tsv"
    case $action in
      join) start_nodes ;;
      drain) signal TERM ;;
      kill) signal KILL; until_second $((at + lasts)); start_nodes ;;
      freeze) signal STOP; until_second $((at + lasts)); signal CONT ;;
      power) signal KILL; until_second $((at + lasts)); heal; start_nodes ;;
      cut) until_second $((at + lasts)); heal ;;
      churn) churn "$at" "$lasts" "$count" ;;
      sick) python3 "$here/hog.py" "$lasts" ;;
    esac
  done <<<"$events"
}

load() {
  local slot host from count urls=() classes
  for ((slot = 0; slot < gateways_per_machine; slot++)); do for host in "${gateways[@]}"; do urls+=("http://${addresses[$host]}:$((8080 + slot))"); done; done
  if ((PROXY)); then
    launch proxy proxy --http 127.0.0.1:8000 --metrics 127.0.0.1:9100 --key "$SECRETS/key" "${urls[@]}"
    urls=(http://127.0.0.1:8000)
  fi
  classes="{\"streams\": $((streams / load_machines)), \"ramp_s\": $ramp, $traffic}${other_traffic:+, $other_traffic}"
  while read -r from count; do
    [ -z "$from" ] || classes+=", {\"streams\": $((count / load_machines)), \"start_s\": $from, \"ramp_s\": 10, $traffic}"
  done <<<"$more_streams"
  cat >"$work/load.json" <<JSON
{"name": "fleet", "seed": 1, "duration_s": $duration,
 "cluster": {"replicas": $((stage_machines * stages_per_machine / stages)), "stages": $stages, "gateways": $((gateway_machines * gateways_per_machine)), "proxies": $PROXY,
   "work": $model_work, "state_bytes": $state_bytes, "activation_bytes": $activation_bytes, "step_delay_ms": $step_delay_ms, "call_cost_ms": $call_cost_ms},
 "traffic": [$classes]}
JSON
  until_second 0
  GOMEMLIMIT=10GiB "$REFEREE" -urls "$(joined "${urls[@]}")" -api-key "$(cat "$SECRETS/api-keys")" -seed $((SEED * 1000 + index)) -check-every "$check_every" \
    -keep -timeline 1s -waits "$out/waits.tsv" "$work/load.json" >"$out/referee.txt" 2>&1
  gzip -f "$out/waits.tsv"
}

case $role in
  gateway) metrics=("$ip:8080") ;;
  loader) ((PROXY)) && metrics=(127.0.0.1:9100) ;;
  stage) for ((slot = 0; slot < stages_per_machine; slot += stages_per_machine > stages ? 5 : 1)); do metrics+=("127.0.0.1:$((9100 + slot))"); done ;;
esac
token=$("$BATON" token --key "$SECRETS/key")
echo "$role $index ${zone:--} $(nproc) $start $me" >"$out/machine.txt"
# Machines that share a host share its cores, so only those that send load watch them for stalls.
cores=all
case ${SHARED_HOST:+$role} in loader) cores=one ;; ?*) cores=none ;; esac
python3 "$here/meter.py" "$start" "$duration" "$(basename "$BATON")" $cores >"$out/meter.tsv" &
python3 "$here/scrape.py" "$start" "$duration" "$token" "${metrics[@]}" | gzip >"$out/metrics.tsv.gz" &
if [ -n "$profile_at" ] && ((index % 30 == 2 && ${#metrics[@]} > 0)); then
  (until_second "$profile_at"; curl -s -m 30 -H "Authorization: Bearer $token" -o "$out/cpu.pprof" "http://${metrics[0]}/debug/pprof/profile?seconds=10") &
fi

if [ $role = loader ]; then
  load
else
  if [ $role != stage ] || ((index < stage_machines)); then BATON_NEW_CLUSTER=true start_nodes; fi # spares wait to join
  play
fi
[ $role = loader ] || until_second $((duration + 45)) # a stream that hangs has 30 s to fail
signal KILL
[ $role != gateway ] || python3 "$here/digest.py" "$start" "$work/history" | gzip >"$out/history.tsv.gz"
wait
gzip -f "$out"/*.log
rm -rf "$work"
